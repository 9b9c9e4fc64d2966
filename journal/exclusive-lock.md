# The exclusive lock, and reservations

## The problem

`INSERT … RETURNING id` outside a transaction hands out its id, and commits later, as it is reset. Most drivers ignore what a reset
returns. So such a statement must not meet a conflict. In 9bf803e it asked to be *alone*, or for a predicate lock. A review then lost
its row in three ways that needed no fault:

| what happened | why |
| --- | --- |
| A migration ran for five minutes. For the next five, racing inserts lost their rows. | Being alone has a budget. Once that had run out, the owner let the writer in as an ordinary one, and sent the same answer. |
| `pagefold move`, SIGTERM or rebalancing. | The owner left after 20 ms without a commit, and the next knew nothing of the promise. |
| A busy handler that really sleeps. | The client called it in a loop and did not read its socket. The turn was granted, lapsed for want of a heartbeat, and was then taken for good. |

They have one cause. A promise was kept by the scheduler, which is meant to be free to forget anything, and the client inferred the
promise from an answer that did not state it. Loose ids had the same flaw: only a counter in the scheduler kept them unique, so
validation would have let one rowid allocation commit twice.

## The rule

A **reservation** is the exclusive lock or a predicate lock. It lives in validation (`validator/reservations.rs`, rule 11), which
refuses every commit that might break one. The scheduler decides only who asks next, and has a refused commit wait. The tests in
`crates/sequencer/tests/promises/rows/validation.rs` use no scheduler at all.

- It is granted by an answer that means nothing else: `Locked` or `PredicateLocked`. `WriterHints::alone` stays as advice for large
  writers.
- The heartbeat starts *before* the request is sent, so it does not matter when the application's thread reads the answer.
- It ends with its transaction, with its process, or after 3 s of silence. A gap in the owner's own ticks does not count as silence.
  It is [reclaimed](lock-recovery.md) after a reset or a failover.
- Its holder never waits for another writer, and `GiveUp` can't withdraw its commit. So it is in no deadlock.
- Nothing is written to the store for each one.

## Options

None of these was chosen by measuring speed. They differ in what they promise.

| question | chosen | rejected |
| --- | --- | --- |
| How does the client know? | A request and an answer of their own. | A flag in `Begun`. A released message never changes, and a client that forgets to look at a flag is back where we began. |
| A time limit? | None. | Five minutes, as before. Any limit is a silent loss for somebody. The price is that a write token can keep its own database's writers out, as on a local file. It could also delete every row. |
| How long a silence? | 3 s. | 500 ms, as before. TCP first resends after 200 ms and then doubles, so two lost packets were enough to lose a row. |
| A planned move? | Stop granting, and wait up to 5 s. Then give the move up, unless the server is stopping. | Handing reservations to the next owner. They are tied to a socket, so each needs a token, a stored record, and a time in which the new owner lets nobody commit. |
| Which loose ids are free? | Remember the rowid allocations that are *open*, and close each as it is used. | Remember the ids that are *used*, as before. That list is bounded by merging old runs, which would swallow a slow rowid allocation under a predicate lock once every commit added to it. |
| What about root pages? | Forget loose ids and lines of rowid allocations at each commit that changes page 1. Keep loose ids by root *and* sequence name. | Forgetting alone. A statement that was planned before the change can ask just after it, and would plant the old table's ids again. |

**Fairness.** Requests for the lock stand in the entry queue with all other writers, in order. That alone was not enough. A
request waits for those inside for 3 s at most, counted from its arrival, so in a long line each would be granted the instant that
the one before ended, ahead of a commit that had just been woken. Such commits now go first.

**The wait loop.** Each call of the busy handler is followed by a look at the socket. While the handler's own sleeps account for the
time, that look does not block, since a blocking read takes 40 ms and would stretch the application's timeout.

## `writers=one`

It is the same lock, taken by every write. Three things had to be decided.

- **A plain `BEGIN` that has read** asks for the lock with its read set, and its snapshot moves to the newest version if no page of that
  has changed. SQLite must then not notice that the file has grown, which takes a padded view. Padding every such transaction was
  rejected: `integrity_check` and a backup fail in a padded view, which would be worse than a local file for a program that is alone.
  So it is padded only among other writers, and an exact view moves only to a version of the same shape.
- **A holder that has lost the lock** sends `CommitLocked`, which fails unless it directly follows its snapshot. Validating it as usual
  would be serializable, but a program that uses the lock as a mutex would never hear that another had been inside. A statement that
  can't report a failure is validated as usual, since that saves it more often.
- **No rows and no rowid allocations.** A holder has nobody to conflict with, so it commits pages, and SQLite picks its ids.

## What a second reader found

Taking the time limit away made everything that a *waiting* commit holds unlimited too. `security/locks.rs` tests that.

| what happened | the rule now |
| --- | --- |
| 512 commits behind a lock in each of four databases filled the server's backlog, and every other tenant was told that it was overloaded. 700 behind one lock held all the room in the log. | A commit that may wait for another's transaction gives both back, and takes them again just before it is ordered. Taking the room without asking was rejected: a lock would then be a way round the log's limit. |
| On SIGTERM the other databases stopped at once, but their shared lease was kept for up to 5 s for the sake of one holder. | All go on serving until that wait is over. |
| An open cursor kept a loose allocation beyond a rollback. After a move the transaction was given the lock, handed out a row, and was refused for that rowid allocation. | A transaction whose ids rest on rowid allocations does not ask for the lock, and is busy before its first row. |
| One thread wrote every heartbeat, and a write to a server that does not read blocks for seconds. | Each server's heartbeats are written by a thread of their own. |

## What is still open

- Against a server of version 3 the client asks to be alone, as before, with the old risks.
- A holder's commit is still refused if its one statement takes the file more than 64 MiB past its limit on size, and SQLite has
  kept all of that in a cache that [could not be bounded](bugs/returning-row-passes-size-limit.md). [commit-check.md](commit-check.md#a-fallback-that-is-safe) says how the other refusals were cured.
- A holder that is frozen keeps its reservation for as long as its tenant is held back without a break.
- The counts of waits and conflicts in `pagefold hot` are still kept by root page across a change of the schema. They decide nothing.
