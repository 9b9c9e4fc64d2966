# Keeping the lock through a failover

## The problem

A program that uses `writers=one` or `BEGIN EXCLUSIVE` counts on two things: nobody else is inside, and `COMMIT` won't be busy.
[The lock](exclusive-lock.md) lived only in its owner's memory. After a failover the first writer to arrive was let in, and the
holder's `COMMIT` failed, though it had been alive and connected all along. The data was right, but such a program does not retry.

Writing down each grant would cure that, and double the durable writes of a database that already commits one at a time.

## The design

It is the grace period of NFS and Chubby. The owner stores only *that* locks are in use, as a random *generation* in the manifest.
A new owner that finds one refuses all writers for 3 s, with an answer that has them try again. The holder uses that time to reclaim the lock,
which ends the wait. Its application may be thinking, so the heartbeat does it. Ten times a second it asks whoever owns the database
for the lock by name, and waits for the answer, which is also how it notices an owner that has fallen silent.

The hard part is a false claim. Say A has the lock and freezes. It lapses, B is granted it, the owner dies, and A wakes. Both now claim it,
and if A comes first, B's commit fails. So a lock's name is its generation *and* the version at which it was granted, and no two writers have
one name at once:

| how A's lock ended | why A can't reclaim it |
| --- | --- |
| A committed. | The version is no longer the newest. |
| A gave it back. | A has stopped asking. |
| It lapsed, A's socket closed, or A missed a grace period. | The owner stores a new generation before it tells B that it has the lock. |

Only the last costs a durable write, and so does the first lock after a quiet spell. The generation is removed once no reservation has been out for 2 s, and
by an owner that leaves in good order with no lock out, so a planned move has no grace period.

None of this decides whether a commit is right. A holder's commit still has to follow its snapshot directly, whoever has the lock.

## A new link, and predicate locks

A holder reclaims over every new link, ahead of its next request, and need not know whether the owner is new. An owner that still has the
reservation under an older link moves it. It knows the holder by its handle, and each process starts its handles at a random number.
An older extension's don't, so its lock is moved only once the old link is known to be broken.
A link that is closed in good order means a death, and frees the exclusive lock at once, and a predicate lock after 1.5 s. One that is reset keeps either for 1.5 s, and so does one that came through a proxy, or is
found closed as the owner wakes from a pause. The extension resets the links that it gives up. Neither silence nor the grace period counts
while the owner is paused, or cannot reach the commit store.

A predicate lock has no name. A new owner asks its claimant to send the request again, checks that against the newest version, and takes over
its loose ids, having issued none of its own yet. That check can't fail for a true holder, since a predicate lock is not announced until every commit that
was ordered before it is durable. Any number of holders may come, so the grace period then runs its full time. A good claim of the exclusive lock
overrides them. Of two that exclude each other, the one that was confirmed later wins, whichever comes first. A claim lengthens the period only if a page has to be read from the store for it, and all claims together by at most 30 s.
A holder that was frozen for 3 s, or has been told that it has nothing, does not describe its lock unless an owner has confirmed it since. All of this uses the messages of version 4, and a server of 0f4ad6b just answers that the claimant has nothing.

## Options

They were chosen by what they promise, not by measuring.

| question | chosen | rejected |
| --- | --- | --- |
| What is stored? | One number for a busy spell. | Each grant, which halves the rate. Or only grants that are older than some time, which leaves short transactions to fail, and those are most. |
| How is a false claim told from a true one? | By the name, at once. | Collecting claims for the whole period and taking the latest. Every failover would then cost 3 s, and a lone false claim would win. |
| Which locks? | All reservations. | Only those that the application has asked for, as in 0f4ad6b. That kept failovers short, and [lost rows](bugs/failover-loses-returned-row.md) that `RETURNING` had given. |
| How long is the generation kept? | For 2 s after the last reservation, but it is removed at most once in 10 s. | A minute. A quiet Django database takes a reservation for most inserts, and would always have a grace period. Without the 10 s, each such insert could cost two writes of the manifest. |
| How long? | 3 s, as for any silence of a holder. | 1 s, which a holder needs at most on an idle cluster. A failover is when machines are least idle. |
| Where do the others wait? | In their clients. | In the lock table, behind a stand-in for the holder. The claimant would have to take over the stand-in's place in every queue. |

## What a reader found

Among 13 processes, through 21 faults of the owner and 800 holds of the lock, no two holds overlapped and no holder failed. But a holder lost the lock if the
owner's machine fell silent during a commit of 100 kB. That write blocked for 4 s, and the claim and its probes waited behind it on the same socket. Now a write
that makes no progress for 150 ms has another server look into the owner, which shortens any large commit's failover too. It first asked on the writing thread, with
the link's lock held, and the next reader had two stalled links wait for each other for good. Another thread asks now.

## What it costs

If no lock is out when the owner dies, nobody ends the grace period, and writes stop for 3 s longer. That is the usual case in a busy
database too, since a holder spends most of its time waiting for a commit that has already ended its lock.

A process that dies with an answer unread resets its socket, and then keeps the others out for 1.5 s.

## What is still open

- A proxy that closes the server's side of a connection in good order can't be told from a death, unless the advertised address shows that there is one.
- A holder that is cut off can't tell that from the death of its owner. If its predicate lock lapses, it hears nothing from that owner again, and the cut
  ends inside the next one's grace period, it [gets the lock back](bugs/lapsed-predicate-lock-is-reclaimed.md) as long as its statement is still valid, and no true holder claims the same rows.

[A later change](holders.md) has closed both, as far as they could lose a row or use an id twice. No end of a link now counts as a death.
