# Ending a hold on the lock

## The problem

One idle transaction stopped a database's writers for as long as it liked. `hot` said that nobody had waited, and the only remedy was to revoke a token that hundreds of machines may share.

## Options

| option | why not, or why |
| --- | --- |
| The owner ends it, as it does after 3 s of silence | It can't know whether a lone statement has given a `RETURNING` row, or another file has been let commit. And a holder that has lost the lock takes it again if nobody has committed, so it would get no error. Not built. |
| The holder says when it is safe, and the owner ends it | The word is stale by the time that it is used. Not built. |
| **The owner asks, and the holder's process ends it.** Chosen. | The heartbeat shows the lock ten times a second anyway. It now adds how long it has been idle, if its application would hear of a failure. One atomic word decides between the end and the commit. |

So it costs no message, and a frozen holder lapses as before. The price is that a holder with the extension of 0.1.0 can't be ended, and `--end` says so after 5 s.

`--end` names the hold that the command has just seen, so a repeat can't end the next one.

*Idle* means no statement begun and no page read. A long statement that runs wholly in SQLite's own cache looks idle.

`hot` blamed `RETURNING` for the first query of a locked transaction, because every snapshot that was given up for the lock counted as a predicate lock that had been refused.

## A second look

Three writers ran six kinds of transaction while `--end` was sent 117 times, once on one server and once through two relays with five moves. The table held exactly what had been confirmed, and each error was `SQLITE_BUSY`.
No lone `RETURNING` statement was ended, even one that spilled beside an attached file, had pointer maps, or had queries run inside it. A holder of 0.1.0 was left alone, and committed.

One way round an end was found: `PRAGMA pagefold_release_lock` forgot it, and the transaction then committed after validation. The packages send that pragma. An ended hold now stays ended.

A spill beside an attached file is taken for the start of a commit, so such a holder can't be ended until its next statement.
