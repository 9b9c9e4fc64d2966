# A `BEGIN IMMEDIATE` without a round trip

This has since been [undone](bugs/deferred-begin-opens-nothing.md).

## The problem

A write of `hot` made 4.3 round trips, and the first, for `BEGIN IMMEDIATE`, brought no page. Each costs a sleep, a wake-up with cold caches
([client-path.md](client-path.md)), a request at the owner, and a millisecond of a lone writer's nine.

## The options

| option | what became of it |
| --- | --- |
| A lease on page 1 and on trees that are seldom written. | Not built. Promise 3 would rest on clients' clocks. |
| Give SQLite a cached page 1, and move the snapshot at the first read. | Not built. `PRAGMA user_version` is answered from page 1 with no call to the file, so it could miss an acknowledged commit. |
| Send the request, and wait for its answer only at the next statement. | Not built. SQLite needs page 1 at once, so it has the same fault. |
| **Have SQLite run it as a plain `BEGIN`, and remember that the transaction will write.** | Chosen. |

`BEGIN IMMEDIATE` compiles to six instructions. The first calls the trace callback, and then jumps. The callback points that jump past the two that open files, and
puts it back as the statement ends. SQLite has then read nothing, so no promise needs a new argument: the transaction is one that began with a plain `BEGIN`, and
its first statement already knew how to ask for a snapshot, locks and pages in one request.

It is not done where `BEGIN IMMEDIATE` takes a lock or would fail, beside another open file or statement, or if code of the application's could run before the jump is put back.

What changes for a program is where it waits, and where it may be told busy. A health check that runs `BEGIN IMMEDIATE; ROLLBACK` would learn nothing. So a process
defers only after 32 transactions that have gone on to another statement, and never again after one that has not. The first such check may still pass unasked.

## An independent check

The fault check failed "no stale votes" three times, each for `BEGIN IMMEDIATE`, a pause and `COMMIT`. Such a transaction took no snapshot, so `PRAGMA pagefold_version` named
the connection's previous version, which lacked acknowledged commits. So did that pragma just after `BEGIN IMMEDIATE`. And the `COMMIT` succeeded with the server dead.

| option | what became of it |
| --- | --- |
| Excuse it in the checker, like a plain `BEGIN` that only waits. | Rejected. Programs that follow the manual could see the difference. |
| Have the pragma fetch a version afterwards. | Rejected. In an outage the commit would succeed, and then have no version. |
| **Have the pragma or the `COMMIT` take the snapshot, if no statement has.** | Chosen. It costs nothing where a statement reads. |

SQLite does not come to the file for such a `COMMIT`. If the snapshot fails, the first instruction is pointed at `Halt`, which is given the error. The transaction stays open, as after any busy commit.
`ROLLBACK` still asks nothing, since one that follows an error must not wait out an outage.

The same round (seed 1, `--only Server`) then kept all 17 checks, with 41 such transactions among its 78,740. And 26 ways to go on after a deferred `BEGIN IMMEDIATE` gave the answers
of 23cab19, with and without `staleness=`: blobs, cursors, savepoints, virtual tables, `ATTACH`, changes of the schema, pragmas and a trace callback.

The failing `COMMIT` was also tried on SQLite 3.40.1, 3.44.0, 3.51.3 and 3.55.0, with its database dropped and with its server dead. All four gave the same codes and texts and kept the
transaction open, with and without a reset between tries. Once the server was back, the same statement committed.

## The figures

Round trips for a commit of `hot` fell from 4.3 to 3.7. They fall by less than one since `book` begins with a price that is cached, and so had no request to share.

A lone writer now also sends its first statement's lookups with that request. On a quiet machine, with 1 ms on every link and the same servers, it made 116 commits a second
where the extension of 23cab19 made 99, in one run each. That includes 0.2 ms less of its own CPU time.
