# An ended holder could commit an attached file, go on writing, or get a plain error

**Found by** independent testers of 67125d3.

**How it showed.** A holder that had only read, and had written an attached database, committed (`commit/ended_reader_saves_attached_write`). In plain mode its next write succeeded
(`record/ended_plain_holder_goes_on`). Beside a cursor and a temporary table its `COMMIT` said that no transaction was active (`review/ended_holder_gets_plain_error`).
And a holder with an attached file could not be ended after a spill.

**Cause.** The end was looked for in three places, each for some statements. A `COMMIT` was checked only if the file had an exclusive lock, and otherwise never comes to the file.
A spill was taken for the start of a commit, until the next statement.

**Fix.** `stop_if_hold_is_over` looks as every statement starts, and replaces `check_lock_before`. A `COMMIT` secures the hold there. The hold can be ended again after a spill inside a
transaction, and after any statement that leaves no commit under way. A reader that has written other files is also asked at `COMMIT` whether its lock has lapsed.

**Test.** `tests/scenarios/servers/ended_holder_saves_nothing.py` ends 48 random holders. It also found that the first fix called a reader's write read-only in plain mode.

**Cost.** One round trip at the `COMMIT` of a holder that has written only other files. A lone statement with `RETURNING` still can't be ended, since that would lose rows which are out.
