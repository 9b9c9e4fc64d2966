# A trusted core that a reader can find

## The problem

Whether a commit is serializable depends on the client naming all that it read, and on a failure never being forgotten. At 9bf803e both were spread
over `Connection`, with 108 methods in 15 files, and over `Database`, with 25 fields. State that belonged to one transaction was reset by hand, in `start`, `end`,
`rollback` and `carry_on`. The part about rows was lifted out of the connection (`with_rows`) and handed the whole connection, prefetchers and all. None of it
could be run without a server and a real SQLite. The last silent losses of writes had all been in this code.

## What there is now

**`pagefold-transaction`.** `Idle::begin` makes a `Transaction`, and `Transaction::end` uses it up. `Idle` is exactly what SQLite may still have in its cache, so
what outlives a transaction is a list of six fields, and anything else is dropped. Other crates can look at its read set and status, and can't write them.

**`pagefold-callbacks`.** One `Machine` takes SQLite's calls and returns what to do. It sees the connection through `HostView`, which has no method that changes anything.

Neither can import a scheduler, predictor or prefetcher, and `scripts/check-core` refuses the dependency. Their tests need no socket and no SQLite, and take under a second.

## Choices

- **Who drives a read?** Between SQLite's asking for a page and getting it, the client may prefetch, wait for a lock, and have its snapshot moved. Had the client called
  the steps in turn, it could also have left out the one that adds to the read set. So the transaction drives, and calls hooks. A hook that may wait gets a `Movable`, which offers only
  what an owner's answer can do: move the snapshot, or fail the transaction.
- **Who drives a statement's planning?** The client, since most of that loop is guessing which locks are worth a request. The one rule that it could break is to start from a
  dry run made before the snapshot moved. `Planner::start` asserts that it has not.
- **Post-commit is a phase of the transaction,** and not a third state of the connection. It reads through the same view, read set and hooks, and differs in two checks.
- **Failure is kept in two places, and not in one.** `Status` knows whether the transaction can commit. `Abort` knows whether the application has heard, and has to outlive the transaction for that.
  `Abort` has six fields for it, and the suspicion of a [leftover snapshot](failed-operations.md#a-snapshot-that-outlived-its-statement) is a third place.
- **The machine asks, and is not told.** An event could have carried every fact about the running statements. But each costs a walk over SQLite's list or a look at a statement's text,
  and few are needed unless something has failed. `HostView` gives them on demand.
- **New abort reasons are variants of protocol version 4.** Page 1 had stood for a changed schema, a forgotten snapshot, a view that can't move, a rewrite beside another commit, a lost lock,
  too much work, a second gap, a dropped tree and a page that would not load. An older client is still told "page 1 is stale", in one place (`Reply::send`). The scheduler blames the same pages as before.

## What it cost

Instructions in the `sqlite3` shell, under Cachegrind with release builds, for one `BEGIN IMMEDIATE; UPDATE; INSERT; COMMIT` and one query. Each is the difference between 1,200 rounds and 200.
The numbers of round trips are the same.

| | by pages | by rows |
| --- | ---: | ---: |
| before | 226,400 | 1,009,200 |
| with the transaction as a value | 232,500 | 1,011,200 |
| with the machine too, and a whole page no longer zeroed before it is copied | 221,100 | 1,000,100 |

The rise is spread over the hooks, and over moving the state at each start and end. Cachegrind counts a string instruction once for each byte, so it flatters the last row.

## What was not reached

The aim was 10,000 trusted lines. We expected that moving the guesses out would shrink the count. **It rose,** from 23,228 to about 25,000. Some 500 lines of guessing did leave,
but a boundary has its own lines: traits, accessors, and the comment on each public item. What changed is how much is behind a boundary that the compiler keeps: 9,264 lines before, and about 15,300 now.

The dry run and the b-tree code are 6,500 lines, and the border with C is 4,000. A core of 10,000 would have to trust less, for instance by having the owner
derive a statement's ranges itself. Moving code will not get there.

Still outside: the owner's commit path shares `Owner` with prefetching; the client's cache and its sending of a commit sit beside its advice; and `sqlite/database.rs` still orders the machine's steps
within one call, and decides when to take the exclusive lock.
