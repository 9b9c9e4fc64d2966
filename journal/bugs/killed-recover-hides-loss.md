# A `recover` that was killed took its report of a loss with it

**Found by** an independent test of the operator's tools.

**How it showed.** A damaged database came back at an earlier version, and the command was stopped before it had printed anything. The next run counted it as present, and succeeded.

**Cause.** The report was only in the command's memory.

**Fix.** The cluster is given the words, as `untold/<id>`, before the database is adopted, and a server adds its own before it gives a database a spare name. Every run reports those and fails, and has them forgotten only after it has printed them. Printing at once would not do, since a script that repeats the command sees only the last status. A closed standard output no longer hides the problems either.

**Test.** `tests/scenarios/backups/killed_recover_hides_loss`.

**Cost.** Two small requests in each run, and new messages in protocol 6. A server of 5645dc8 keeps no such record.
