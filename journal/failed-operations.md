# Errors that SQLite or a driver does not pass on

## The problem

The first version took it that an error which the VFS returns reaches the application. An outside check showed three
ways in which it doesn't, and each lost data:

- **SQLite's modules swallow errors.** R-tree, FTS5 and the loader of statistics run statements of their own inside
  the application's. An I/O error in one makes SQLite roll the whole transaction back, and the module then carries on.
  The application's remaining statements each committed by themselves. FTS5 also kept the zeros that it had failed to
  replace, and saved them in a later transaction.
- **Drivers don't roll back.** After a `COMMIT` that lost, Knex returns the connection to its pool. Every later insert
  went into the open transaction, succeeded, and was never saved.
- **Drivers ignore what `reset` returns.** That is where `INSERT … RETURNING` commits if only its first row is fetched.
  The same goes for closing a blob.

On a local file the first needs a failing disk, and the other two a lock that is held at the wrong moment. Here an
outage or an everyday conflict is enough. Promise 8 came of this.

## A read that fails inside another statement

| option | why not |
| --- | --- |
| Keep the I/O error, and refuse everything on that connection for ever. | An outage would leave every pool full of dead connections. |
| Keep the I/O error, and fail the next statement too. | Nothing public says whether the application heard the first. One that did, and retries, would fail again after the outage. |
| Keep the I/O error, and call `sqlite3_interrupt`. | An `INSERT` into a virtual table goes from the module straight to its end, and never looks at the flag. |
| `SQLITE_IOERR_NOMEM`, which no module can swallow. | The application is told that memory has run out. |
| **A code that rolls nothing back, and a transaction that stays open and can't commit.** | Chosen. If the module swallows it, the application hears at its next statement or its commit. |

The file can tell when an error may be hidden: more than one statement is running, or the one has no text, as those
that load the schema don't. A lone statement of the application's still gets the I/O error, which undoes it.

**Modules' memory** goes only with the schema. `PRAGMA writable_schema=RESET` would drop that, but frees tables that a
running statement points to. So the connection is shown another schema cookie until it has checked it, and SQLite
reloads in its own time (`cookie.rs`).

`sqlite3_serialize` has no way to fail once it has begun, and puts zeros for what it could not read. It now waits out
an outage of up to ten minutes. After that, or on damage, the connection's next use fails and says why.

## The cookie and a statement that is being prepared

At first any transaction could be shown a new cookie, or the true one again. SQLite bears that well while it steps a statement: it prepares
it again, dozens of times if need be. But preparing is itself several transactions. Two load the schema and the statistics, and an R-tree that is
being connected runs two more. If one of those finds another cookie, SQLite prepares only once more, and then gives `SQLITE_SCHEMA`. Two
failed reads in a row were enough for an application to be told that an unchanged schema had changed.

| option | why not |
| --- | --- |
| Never go back to the true cookie. | `PRAGMA schema_version` would be wrong for the rest of the connection's life. And the change to a new cookie does the same harm. |
| Change it only for the application's own statements. | After `BEGIN`, a module that is being connected takes the snapshot, and the application inherits it. Other modules' memory would then be used in that transaction. |
| That, and one change for a preparation inside `BEGIN`. | Tried. A real change of the schema may have used up SQLite's one retry already. |
| **That, and a transaction which inherits the old cookie is busy at its first table.** | Chosen. The next transaction gets the new cookie at its very start, and works. It costs one more attempt after an outage. |

My first try still failed, because it took any statement without a text for an application's blob. Those that load the schema have no
text either, but they do have columns. The next emptied SQLite's cache for every transaction with an old cookie, and so a backup in steps never ended.

The R-tree that once gave "no such table" in the fault check is of the same family. A module's statement fails its check of the cookie as the
module is connected, so SQLite puts off dropping the schema. Listing that statement with `EXPLAIN`, for a dry run, then made SQLite 3.40 mark the
stale schema as good. It dropped the schema, kept the mark, and looked for the table in an empty one. A real change of the schema does that as well
as a failed read, so the cure belongs to the dry run, and not to the cookie.

## A transaction that can't commit

The obvious cure is to have SQLite roll back at the lost `COMMIT`, which any extended busy code does. But then Python's
second `commit()` finds no transaction and reports success, a second `RELEASE` does too, and every careful program's
`ROLLBACK` is an error. So it stays open, and is **poisoned** (`abort.rs`). SQLite needs no call to the file for a page
that it has cached and journaled, so two of its own settings do the poisoning: `query_only` stops writes, and `mmap_size`
makes it call `xFetch` for every page that a query reads. Both are undone at the rollback.

If the application starts another statement instead of rolling back, the trace callback rolls back for it and fails that
one statement. The code matters. A program may answer a busy `COMMIT` by inserting more and committing later, as it
can on a local file. If that insert were merely busy, it would retry it, and the second half of its transaction would be
saved. So the code is one after which SQLite is documented to roll back: `SQLITE_INTERRUPT`, or after an outage perhaps an
I/O error. A connection that is [unheard](../crates/sqlite/README.md#trace-callbacks) stays poisoned until it rolls back.

At first only the file failed that statement. But a query of a virtual table comes to the file from inside the module, where
the code had to be a busy one. Now the statement is always interrupted, before any module has run. The file still fails it
if SQLite prepares it again, which makes SQLite forget the interruption.

## A module that reads as a statement ends

A full-text index holds its changes in memory, and reads when it writes them out. If that fails at `COMMIT`, SQLite keeps the
transaction open only for a plain `SQLITE_BUSY`, so that is the code there. In 3.40, FTS5 also writes them out as a statement's
savepoint is released, and SQLite then rolls back the whole transaction whatever the code. The application is told that one
statement was busy or, if it was resetting a statement with `RETURNING`, nothing at all.

| option | what came of it |
| --- | --- |
| Fail the connection's next use. | Done whenever a failed transaction ends in that way. Alone it is weak: Python's `commit()` finds no transaction, and succeeds. |
| **Open an empty transaction in its place.** | Done when the trace callback hears the step end. Beside an open cursor no statement can be interrupted, so that transaction is rolled back as its `COMMIT` starts, which then fails. |
| **Wait out the outage or the overload.** | Done for a reset, of which the callback hears only beforehand, for up to ten minutes. Nothing public tells the end of a stepped statement from its middle, where the timeout must hold. |
| **Do the reset in the trace callback.** | Done for every statement with `RETURNING` inside a transaction, since no wait cures damage. The callback then sees the rollback, and opens the empty transaction. With the application's own callback there is no call of ours after SQLite has gone back to autocommit, so see the next row. |
| **Never fail that read.** | Done for a reset with the application's own callback. It waits with no limit of time, even for a repair, since Python's `commit()` would succeed after one. It ends if the application interrupts it, which is known to roll back, or if the database or the snapshot is gone for good. The next use then fails. We would rather have refused the combination before its first row, but a write whose pages are all cached makes no call to the file. |
| Give an I/O error or `SQLITE_INTERRUPT`, which are known to roll back. | They roll back in the module's own statement already. In the middle of a write, R-tree swallows that, which is the bug that this page began with. |
| Write another code into the statement's memory. | It needs one more of SQLite's private fields. |
| **Give `SQLITE_ABORT_ROLLBACK`.** | Done if the connection is unheard. SQLite documents it as "the transaction was rolled back", so nobody retries one statement on it, and yet it rolls nothing back by itself. It is true at the end of a write, and in the middle it leaves the transaction poisoned. SQLite often passes on only `SQLITE_ABORT`. |

The last row holds for every release and module, since any module may read in `xRelease`. Its price is that an application with its own callback
gets that code, and not a busy one, whenever an outage hits a virtual table inside a write of an open transaction.

The tests for this found two more losses. A reset waited out an outage but not an overload, and Python's `commit()` then succeeded with nothing saved. And SQLite
tells of no second start when it prepares a statement again, so such a write was taken for one that the callback doesn't hear.

`PRAGMA integrity_check` swallows a failed read too, and reports the page as damage. It waits as `sqlite3_serialize` does, and is
interrupted if the read fails all the same. Poisoning would come too late, since the complaint is its very next row.

A round of the fault check then saw that pragma answer "ok", and end its transaction. As it is prepared it connects each module,
whose statements run alone, and so got an I/O error that rolled back. The schema was stale too, so SQLite prepared the pragma
again and forgot the error. Such statements are now known by their text, and count as nested. No transaction is rolled back for
the application as one of them starts. The test that was written for this found one more, with no fault in it: beside an open cursor
the check could be given a writer's padded view, and said that pages were never used. It now always begins as a reader.

## A commit that nobody listens to

`RETURNING` has given its first row before the file hears anything of a commit, and nothing can veto a row. So a conflict
has to be impossible by then. Such a statement, a blob opened for writing outside a transaction, and a backup therefore
have the database to themselves, as they would have a local file. A thread keeps that turn while the process lives.
Turns of under 100 ms no longer count against the budget for being alone, or a steady stream of them would have
used it up in five minutes. If the owner fails meanwhile and the commit loses all the same, the next use fails.

## Counting a statement once

A statement that is run again after a conflict had already added its triggers' rows to `total_changes`, and its failure
had zeroed `changes()`. SQLite has no setter for either.

| option | why not |
| --- | --- |
| Don't run it again if the text mentions them. | That was the rule, and a trigger, a view, a default or the C function got round it. |
| Don't run it again if the total has moved. | Every statement with a trigger or a full-text index would get busy errors, and `changes()` is still zero. |
| Replace the two SQL functions. | The C functions, which drivers use, can't be replaced. |
| **Write the two fields.** | Chosen, with misgivings: it is the one place where we write SQLite's own memory. |

`internals/counters.rs` assumes no layout. It finds the pair in a scratch connection, and proves the place by writing there and
reading back through the public functions. If that fails in some future SQLite, statements are not run again.

## Pragmas that the file never sees

SQLite shows `PRAGMA integrity_check` and `PRAGMA journal_mode` only to the main database's file, though they act on all.
An attached database was called corrupt for its padding, and one of two was saved when journals had been turned off. Whoever
hears such a pragma now passes it on (`attached.rs`). `:memory:` has no file to listen at, so what is attached to it is
never padded. That costs it more conflicts beside other writers.

## Failing every request

The tests in `tests/tests/failed_requests` were written apart from the cure, to break it. A proxy fails the k-th request
of fourteen scenarios, for every k, in four ways, or else a rival commits before the k-th step. All of it runs a second time
with validation by rows forced on. The application then shows one
of six habits, on one of five kinds of connection. Each step that succeeds is repeated on a local database and must give the
same answer, then and in later transactions, and a new process must find the same data at the end.

Three things make that quick enough for every run. The proxy refuses at once, with the answer that a client treats exactly
as a timeout. It answers each prefetch with no pages, as a server may, so that every page takes a request of its own. And pages
are of 512 bytes. One Python program runs on both SQLites, since the newest is built from rusqlite's source and put in the
system library's place. A trial takes about 20 ms of CPU. Before the cure, 1,485 of 16,675 trials broke a promise.

The first cure passed its own tests and the reproductions, and these still found:

| what happened | why | now |
| --- | --- | --- |
| An R-tree with an auxiliary column lost writes for the rest of the connection's life. | It reads `sqlite_stat1` while the application's statement is being prepared, so its statement runs alone and has a text. It then overwrites the error, and keeps null statements. | A statement that names its database in single quotes, as modules do, counts as one whose errors may be hidden. |
| After a lost `COMMIT` that had changed the schema, the next statement was rolled back for, and succeeded. | SQLite forgets an interruption when it prepares a statement again. | The file fails the statement too. |
| Half of an FTS statement could be read after an overloaded server refused a page. | A busy error undoes nothing. | A writer is poisoned after any busy read. |
| Writes succeeded and were never saved after a `RELEASE` whose outcome was unknown. | SQLite rolls back, and then turns autocommit off again. | That empty transaction is ended like a poisoned one. Without the trace callback, an I/O error at its first lock ends it. |
| `sqlite3_serialize` returned garbage, from beyond the end of SQLite's own pages. | It takes the page size before it reads anything, and a database is opened without reading its header. No fault is needed, but Python calls it twice, which hid this until the first call failed. | That call fails, and the next one works. It also fails in a poisoned transaction, and waits out an overload. |
| Beside an unfinished query, a backup repeated its commit for ever, and a late report was never taken as heard. | Both went by the number of running statements. | A query that waits at a row doesn't count, and a first lock is always the application's own. |
| Under `--turn-lease 0`, Drizzle, PDO and Python still lost rows through `RETURNING` and blobs. | Nobody could have the database to itself. | Whoever needs it, and has not merely lost, can. |

A busy error from a nested lock also goes to the busy handler, which counts only its own sleep and so would have sat through
dozens of timeouts. It is now charged for the time. That came from reading the code, since the proxy never makes anyone wait.

The exhaustive run showed one more. If the outermost `RELEASE` fails with anything but a busy error, SQLite rolls back but keeps the savepoint. Repeating
the `RELEASE` then succeeds and calls no file, as it does after an I/O error on a local one, so only the trace callback could stop it. Now the file runs `BEGIN` as it fails
such a commit. SQLite is in autocommit mode at that moment, where `BEGIN` touches no b-tree and drops every savepoint, and the second `RELEASE` finds none. Without the callback, or beside a
cursor, the connection's next use fails too. It does that even if the application has rolled back properly, since nothing tells the two apart.

`cases.py` has what one fault in one trial can't stage. `scripts/break-rules failure: cookie:` takes out each safeguard in turn, and shows which test notices.

The test was wrong once too. It first demanded that the application hear of every refused request. But SQLite may start
over by itself, through the busy handler or by loading the schema again, and then nothing has failed. That now passes if the
transaction had no snapshot yet, and the answers are compared as ever.

## A snapshot that outlived its statement

The fault check found a transaction that began at version 36 when 41 was known. Its connection's last statement, an `UPDATE` of an R-tree outside a
transaction, had failed in an outage. Our first guess was that running a lone statement again as rows had kept its snapshot. That was wrong.

R-tree keeps a blob open while it writes. When the statement fails, SQLite rolls the file back first, and keeps its shared lock for the sake of that blob. The blob
is then closed while the failed write still counts as running, so nobody gives the lock up until the next statement ends. No fault is needed: a row that breaks
R-tree's own constraint does it, and a local file in WAL mode then reads the past as well.

The first cure ran a pragma from the trace callback, since SQLite lets go at the end of any statement that reads. It missed four cases: a replaced callback, an authorizer
that denies pragmas, an open query that reads no table, and a write that fails as it is reset, of which the callback hears only beforehand. It also rested on a wrong
guess, that the file hears nothing. It does hear the rollback, as `xUnlock(SHARED)`, and can see then that a blob is open.

| option | what came of it |
| --- | --- |
| Close the module's blob in `xUnlock`, before SQLite counts its readers. | Nothing tells it from the application's, whose next read would use freed memory. |
| Have the modules roll back early. | Only `sqlite3_close` does that from outside, before it finds the connection busy. It also disconnects every virtual table. |
| Fail `xUnlock`, which puts the pager in its error state. | It can't be taken back, so every cursor beside such a failure would die, and a constraint would be followed by an I/O error. |
| Answer the next read with `SQLITE_SCHEMA`, so that SQLite runs the statement again. | A query may have given rows by then, and would give them twice. After `BEGIN`, or beside any open query, the lock stays all the same. |
| End it from the rollback hook, which runs after the modules. | The failed write still counts as running, so no statement would let go. And the hook is the application's. |
| **Refuse the snapshot after a rollback beside an open blob.** | Chosen (`leftover.rs`). `sqlite3_db_release_memory` empties the cache, which no authorizer can deny, so the next read or write comes to the file and is busy. That failure ends the lock. |

A cursor may hold the snapshot by right, but nothing public says whether an open query reads a table. We first waited for it to read a page. From SQLite 3.41 a query that is being
stepped looks like one that waits at a row, so a backup's read could have passed for its own. Now only the query that took the snapshot counts.

The trace callback stays, to spare the application that error, and for what the file can't see. It asks SQLite itself, which counts its readers exactly: if the lock outlasts a statement
that reads, a cursor holds it. Under an authorizer that statement is `DROP TRIGGER IF EXISTS` of a reserved name, about which none is asked. A write that is being reset with a deferred foreign key
broken is stepped to its end first, so that its failure is heard.

Two things remain without the callback, and [promise 3](../docs/promises.md#3-one-version) lists them. Page 1 stays in SQLite's cache while it has the lock, and is read with no call to the file. And a file that
the failed write only read is told of no rollback. To refuse every write to a virtual table under another's trace callback would rule out both, and break every program that logs its SQL.

We looked once more for a way to close them, on paper. For page 1, `query_only` stops no read, `xFetch` is never asked for that page, and an interruption is forgotten when the next statement starts. Expiring all
statements would bring each pragma back to the file, but not a query of the schema or a "no such table". Those would also need the pager's error state, and the schema dropped in the middle of SQLite's rollback, by
a pragma that an authorizer can deny. For the other database nothing would do: SQLite keeps the lock of every file that the statement used, and `BEGIN`, a read here, a failed `UPDATE OR ROLLBACK` there, `BEGIN` and another read
make the same calls to this file as one transaction with two reads.
