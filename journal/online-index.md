# An index that is built while its table is written

## The problem

With [its trees locked](large-transactions.md), `CREATE INDEX` no longer stops other tables, but it stops its own from start to end. With 300 MB and eight writers of that table, the longest write took 4.7 s of the build's 4.8 s at 23cab19.

Now it takes 0.15 s of 7.5 s, in one run of debug programs on a busy machine. Each of the eight writers lost one attempt, to the change of the schema.

## Why it is sound

An index is a function of its table's rows, and the statement tells the application only that it has succeeded. So it may commit later than its snapshot, with the index that SQLite would have built then.

The owner needs no new rule for that. The client keeps the set of the table's pages up to date as it catches up, and its commit names the last version that it has caught up with, and all those pages, as read.

## The choices

**Who makes the entries.** Our dry run knows much of SQLite's arithmetic, but not all of its functions. Inserting the changed rows into a scratch table with SQL would run its constraints and affinities a second time, and could not give a row that is older than a column.
So the rows' records are put into a scratch file byte for byte, and the very same statement builds the index there.

**Finding the changed rows.** Following the parents of each changed page would need a map of the whole table. But a page that has not changed is still in its tree, so the changed pages whose parents have not changed lead to all the rest.
Only an update that changes an overflow page alone needs a map, which is made when the first such update is met.

**The upload leaves a backlog of its own.** It takes seconds, so the table can't be locked for it, and a staged page can't be altered. Several staged layers in one commit would have changed the log, the fold and backups.
A record could already free a page that it stages, though. So changed pages move to new numbers, are added to the same upload, and the commit *discards* the old ones.
The discarded pages are holes, which later commits fill. The owner keeps eight bytes for each staged page, so that it need not take the client's word for the checksum.

**Inside a transaction, only if that says so.** After `BEGIN`, the next statement may read the table or the new index, and would then see the old snapshot of a table that it had left to others. It would lose, and migrations are seldom retried.
To catch up before such a statement was weighed and not built. The snapshot would have to move, and it can't once others have grown the file past its padding, which a long build gives them time to do. So it could not be sure either.

Those who know what is to come run `PRAGMA pagefold_online_indexes`. `sql` and `migrate` have the whole file, and run it again under the lock if that try loses. Django ends each migration with a check of all foreign keys, which reads nearly every table.
So our backend holds the indexes back until it has seen that the migration only adds to the schema, and then leaves that check out.

The pragma is only advice. A transaction that uses the table after all is validated like any other. A `CREATE UNIQUE INDEX` that fails counts as such a use, since it has told the application that there is a duplicate.

**Holders of the exclusive lock go on too.** They used to wait for every large transaction, so a site under `writers=one` or the middleware gained nothing. Now they wait only for the last round.

It is built under its table's lock if it uses a function or a collation of the application's, if the file is in UTF-16 or an old format, and after an attempt that could not catch up. A duplicate in a UNIQUE index is such a case, and the next attempt gives SQLite's own error.
If the writers are faster than the catch-up, the table is locked after three rounds that were hardly shorter than the one before.

## Under load

Beside `bench peak`, an index of 1.4 GB on `bookings` was lost after 76 s: the owner could no longer tell what had changed since its snapshot.
From reading the code, it had looked that up only as far as the validator's horizon, which moves with each commit. It now looks as far as the head, and a request for protection never loses for this.
The next build took 25 s and one attempt, but on a quieter machine, so that does not prove the cause. No test in the suite covers it.
