# A commit happens exactly once

## The problem

A client sends a commit and hears nothing: the socket closed, or the owner died or froze. The commit may be
durable, on its way to the store, still in a socket buffer, or gone. SQLite can say only "done", "busy" or "I/O
error", and an application that gets "busy" runs the transaction again. So "busy" for something that was saved, or
that is saved a moment later, books a room twice.

## Options

| | why not |
| --- | --- |
| Report an unknown outcome | Honest, but every failover would give every writer an I/O error. |
| Send the commit again, and drop duplicates by id | Every commit would need a look-up of its id, folded history included, on the hottest path. And a second copy can lose validation against the first. |
| Write "this id is barred" to the store | A durable write for each lost answer, and a second guard on every commit. |
| **Tie the commit to an epoch, and ask what became of it** | Chosen. An ordinary commit pays a few bytes and one look in an empty set. |

These were weighed on paper; only the last was built.

A commit names the epoch that it is meant for, and any other owner refuses it. After a lost answer the client never
sends it again. It sends `Resolve` to whoever owns the database now.

- **A later owner** has fenced that epoch, so its log is the whole truth. It searches the commits after the
  transaction's snapshot for the id.
- **The same owner** attaches the question to the commit if that is on its way to the log. Otherwise it bars the
  id in memory, in case the commit is still in some buffer, and then searches. Memory is enough, since the bar
  only has to last as long as the epoch. At 10,000 barred ids an owner stops, and the next epoch bars them all.
- **An earlier owner** is out of date, and refuses.

None of this needs a lease or a clock. When the answer is "not saved", the client makes a new attempt under a new
id, so the application mostly sees nothing but a slow commit.

## Two rules that keep it true

**Only one refusal is vague.** Every refusal but `Abandoned` promises that nothing happened, and `Abandoned` is what
a reply sends when it is dropped. So an owner that stops, or a task that panics or is cancelled, cannot say "not
saved" by accident.

**The log writer repeats, and never rebuilds.** After an unknown write it sends the same bytes again. They are
guarded by the version before them, so a repeat is harmless, and if the guard fails it reads the head to see whether
its own earlier try got there. After 5 s of doubt the owner stops and leaves the question to the next epoch. A version
is never given to a second commit within one epoch.

## Evidence

`tests/tests/servers/lost_answers.rs` cuts 500 connections under three writers, and `failover.rs` kills and
pauses their owner; what was saved must be exactly what was acknowledged. In the [simulation](simulation.md),
taking out the bar or the epoch's check each gives commits that were saved after being called lost.

## When the outcome is still unknown

- The cluster stays away for three times `PAGEFOLD_TIMEOUT`, 60 s by default. Time for which the client itself was
  stopped does not count, or a frozen process would give up without asking once.
- The transaction's snapshot has been collected, so the commits after it cannot be searched. That takes a window of
  seconds and a client that is away for longer than the window and its pin.
