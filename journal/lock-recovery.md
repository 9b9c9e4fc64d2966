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

Only the last costs a durable write, and so does the first lock after a quiet minute. The generation is removed after such a minute, and
by an owner that leaves in good order with no lock out, so a planned move has no grace period.

None of this decides whether a commit is right. A holder's commit still has to follow its snapshot directly, whoever has the lock.

## Options

They were chosen by what they promise, not by measuring.

| question | chosen | rejected |
| --- | --- | --- |
| What is stored? | One number for a busy spell. | Each grant, which halves the rate. Or only grants that are older than some time, which leaves short transactions to fail, and those are most. |
| How is a false claim told from a true one? | By the name, at once. | Collecting claims for the whole period and taking the latest. Every failover would then cost 3 s, and a lone false claim would win. |
| Which locks? | Those that the application has asked for. | Also the one that a lone `RETURNING` takes. A quiet Django database takes that for most inserts, and its failover would go from 0.3 s to 3.3 s. |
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

A socket that is reset under a living owner still ends the lock at once. The owner can't tell it from a process that has died.
