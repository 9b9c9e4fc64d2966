# Only the loss of its lock fails a holder's commit

## The problem

`INSERT … RETURNING` outside a transaction gives its row before it commits, and many drivers ignore what the reset then says. So the statement takes a reservation first.
But a commit that had one could still be refused, for its size or for its journal, and a live holder could lose it to a proxy or to its own tenant's load.
Each case had a patch that guessed: from SQLite's cache settings, from the advertised address, from two clocks. Seven known bugs were what the guesses missed.

## The size limit

| option | |
| --- | --- |
| Make SQLite fail before the row (23cab19) | It lowered `cache_size` and wrote `max_page_count` into private memory. That can't cover what another statement writes after the row, and an authorizer refuses the pragma. |
| A margin as large as the limit on history, on the file's length | A commit of a few bytes could then add terabytes of free pages, past the bound on gaps, and ordinary commits could fill them. Not built. |
| **A margin of what the commit writes** | The holder of the exclusive lock may add 64 MiB and its new pages, if the database was within its limit at the grant. Its upload is refused once it passes the limits on size and history together. |

`spill.rs` and `internals/page_limit.rs` are gone, and with them the tests of what they set. One check stays in the client, since it costs no row: a statement that spills past the limit before its first row fails there.
Predicate locks keep their 16 MiB.

**The cost.** A tenant can pass `--max-database-size` by one transaction, and keeps that length of file. A statement that passes even the sum of the two limits, and has spilled nothing before its row, loses the row,
where 23cab19 failed it sooner. Some bound must exist, and a local file on a full disk loses the row too.

## The journal

A journal was in memory or in a file, and chose once. A full disk then failed the write for page 1 at the commit, and a missing folder kept it in memory for good.
It is now a map of 16 KiB chunks over a file. At each further 4 MiB all chunks are offered to the file, and those that it won't take stay. So no write fails for want of room, and the journal need not know whether a row is out.
The transaction's own pages do know, and still fail a statement that has given none. With the folder away for the first 5 MB of 205, the process took 253 MB, as did the control. It had taken 433 MB, against 237 MB.

## A connection that ends

A proxy's orderly close and a death send the server [the same bytes](bugs/reset-connection-loses-lock.md). The owner now takes neither for a death. Every reservation outlasts its link by 1.5 s, and `net/advertised.rs` is gone.
No message had to be added. A holder says goodbye with its commit or with `End`, as an extension of 23cab19 does too.

**The cost.** If a process is killed with the lock, or exits in mid-transaction without closing its connection, the next writer waits 1.5 s, where it often went on at once. A wait is better than two holders.

## Claims under a throttle

[Two earlier cures](bugs/throttled-holder-misses-failover.md) lengthened the grace period or split the throttle by connection, and neither worked. A claim has to pass the requests ahead of it on its own connection.

A connection that has waited 20 ms for its tenant's time now goes on reading. It takes out the small requests by which a holder finds its owner and keeps its lock, and carries them out in a second share of time, with a throttle of its own
(`net/claims.rs`). TLS records are opened in that share too. A claim passes up to 16 MiB of other requests, or 16 KiB while half of the tenant's memory is in use, since 800 writers who all read ahead would leave none for requests.
A second connection for claims would have no such bound. It was not built, because a reservation belongs to a link, and would move back and forth between the two.

Claims also draw on the memory that is kept for holders, and the time that reading ahead takes counts as the tenant's ordinary work.

**This alone did not cure `load/throttled_holder_misses_failover`.** A claim does pass the throttle, as `a_claim_passes_the_requests_that_are_held_back_on_its_connection` shows, so something else held it up too.
These are single runs, on a machine with four to eight times as many threads to run as cores. They can't rank the steps, and 23cab19 was not run beside them.

| | commits lost |
| --- | ---: |
| claims pass the throttle | 24 |
| and draw on the holders' memory | 9 |
| and reading ahead is not charged to them | 10, 11 and 2 |
| as in the first row, with the bulk writers in another scope | 0 |

In the run with 11, every loser began its commit within 1.6 s of one kill, and failed 4 to 8 s later.

## A holder's line for the way

A trace of each step in the clients and the servers showed the rest. The losers' claims were answered within half a second, but their requests for the way took up to 7.8 s, even at a server that had owned the database for six of those.
Such a request reads the commit store several times, and waited in the tenant's line for finding databases (`chores.rs`), 64 at a time, with those of 800 writers and their retries. The grace period had begun with another client's request.

| option | |
| --- | --- |
| Answer at once if the database is served here | It does nothing for a holder that asks a third server, or that is in line already. Not built. |
| Lengthen the grace period while the line is long | The new owner can't see the other servers' lines, and all writers would wait. Not built. |
| **A line for holders** | A process that has a lock in the database sends `RouteHolder`, which waits only behind others like it. |

Without it the script lost 16 and 19 commits, in a build that also wrote the trace. With it, it lost none in five runs. The machine had three to five times as many threads to run as cores.
The tests are `a_holder_is_shown_the_way_while_its_tenants_other_clients_wait_in_line` and `a_process_asks_for_the_way_as_a_holder_only_where_it_has_a_lock`.

**The cost.** The server takes the client's word, so a tenant can have 128 such requests under way in a group where it had 64. A false claim delays only its own tenant's holders.
An extension of version 4 still waits in the common line, as does anyone at a server of version 4. A holder must still reach its owner within the grace period, so a commit store that takes seconds for each read can cost it the lock.

## Whose predicate lock it is

A reservation moved to any newer link that showed its handle, of which 31 bits are random. A client's introduction now has 128 random bits for its process, and both must match. Clients of version 4 say nothing, and are told from each other as before.

## Lapsed locks with loose ids

A lapsed predicate lock must not be given back if another row may have had its `AUTOINCREMENT` id meanwhile. 23cab19 [compared two clocks and searched the history](bugs/lapsed-predicate-lock-is-reclaimed.md), and a row that came and went in one transaction escaped both.

The earlier prototype stored a version and the ids still held, and delayed the lapse itself until that was written. On paper it refuses a true holder that is granted its lock just afterwards, on an older snapshot. The record now uses epochs and no version:

| a lock that was granted in | has lapsed if |
| --- | --- |
| an earlier epoch than the record's | it is not listed as given back |
| the record's epoch | it is listed as lapsed |
| a later epoch | never, since that owner would have written a record |

Lapses and grace periods end when they did. It is the log that waits: no commit is written while the record is due (`owner/lapses.rs`). So the first commit after a grace period, or after such a lapse, costs one more write of the manifest. That was not timed.
An owner that would list over 512 stops, and the next epoch covers them all. The search (`past_rows.rs`) is gone. The clocks are compared only while a server of version 4 may be in the cluster, since that records nothing.

## What is no bug

**The rest of `returning_row_is_lost`.** SQLite commits at the reset, and nothing can make it commit sooner. On a local file with default settings, Python was given a row that was not saved, with no error, in two ways:
the disk filled up before the reset, and another connection held a read lock for longer than the timeout. An outage is the same case. For the other two nothing could do better. A frozen process can't be told from a dead one,
so keeping its lock would stop all writers for good. And a token that could commit at any later time would have no end.

**A forked child that hangs on SQLite's mutex for random numbers.** With that mutex held across the fork, a child's first write to a local file hangs too. SQLite takes it for each journal, so not reseeding would cure nothing.
