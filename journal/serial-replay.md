# The serial replay

## The problem

Validation lets a transaction commit over pages that have changed, merges interior pages and renumbers new ones.
A mistake there rarely shows as damage: the file passes `integrity_check`, and some transaction has merely acted
on a row that was no longer there. In the prior studies a workload's own invariants missed an unsound rule.

## What it does

`tests/tests/replay` runs real SQLite, the real extension and a real server. A round draws a schema and lets 2 to 8
connections make about 670 attempts. Plain SQLite then runs each commit in version order, and every other attempt
at its snapshot. Rows, change counts and errors must be the same. So must the tables at the last version and at
five past ones, where `integrity_check` must pass too. Last comes `pagefold verify`.

Connections pause between statements, in a progress handler, and in a collation, which is between two pages of
one seek. There are three ways to run:

- **Seeded.** One connection runs at a time. It must not wait for one that is paused, so the server has
  `--turn-lease 0`: nobody waits, snapshots still move, and validation gets the collisions that scheduling would
  have spared it. Passing control from the busy handler would need no option, but costs 10 ms a wait; it was not
  built. A seed nearly fixes the run: the server's advice still depends on the clock.
- **Turns.** Free threads and the usual scheduler.
- **Tiny caches.** Free threads, no turns, and a client cache of 12 KB.

Validation by rows has [a replay of its own](replay-of-rows.md).

## A million transactions

`scripts/replay` at 02878c6, 520 rounds each way, 22 minutes on a machine that was busy with other work.
Nothing differed. The ordinary tests play 40 rounds.

| | seeded | turns | tiny caches | all |
| --- | ---: | ---: | ---: | ---: |
| attempts | 349,261 | 350,245 | 348,770 | 1,048,276 |
| commits | 149,665 | 154,672 | 157,972 | 462,309 |
| conflicts | 59,884 | 59,649 | 60,104 | 179,637 |
| snapshot moves | 20,289 | 119,699 | 104,429 | 244,417 |
| changed interior pages passed | 10,927 | 13,028 | 11,268 | 35,223 |
| of those, with displaced entries | 3,859 | 5,197 | 3,639 | 12,695 |
| of those, merged | 3,529 | 4,465 | 4,102 | 12,096 |
| pages renumbered | 252,937 | 335,152 | 221,627 | 809,716 |
| attempts under an open cursor | 47,916 | 48,230 | 47,660 | 143,806 |
| `VACUUM`s | 327 | 905 | 94 | 1,326 |

The long run was repeated after overlapping log writes, leaf division and the rule for post-commit cursors had landed:
1,031,258 attempts, 465,843 of them commits, with no difference.

## What it found

None of these was in a rule of validation. The first three came in the first 40 rounds.

1. A commit that changes no byte is not saved, but it may have grown the connection's view by some free pages. The
   next transaction reused that free list, and its first allocation failed with `SQLITE_CORRUPT`.
2. An `integrity_check` that began a writing transaction could get a view with no free list, and reported pages as
   never used.
3. A change of page size took the old pages out of the checksum twice, so `verify` called a sound database damaged.
4. The scheduler's random test (`crates/sequencer/tests`) found a deadlock. A writer that had the database to itself
   queued for a permit, and those with the permits waited for it to commit.

One report was the replay's own fault, in the 460th round of the first long run. It assumed that an open cursor fixes
the snapshot. The snapshot may still move until the first write, and the replay now follows it.

## One thing that it allowed

SQLite keeps its cache across a commit while a cursor is open. If others committed first, the connection went on
seeing its old snapshot with its own commit on top, and the replay demanded exactly that. For the cursor it is right.
But a *new* statement saw the same, and no version need have been in that state:

    (a, b) is (0, 0), and A opens a cursor
    B: UPDATE b SET x = 1 WHERE (SELECT x FROM a) = 0    -- (0, 1)
    A: UPDATE a SET x = 1                                -- (1, 1)
    A: SELECT a.x, b.x FROM a, b                         -- gave (1, 0)

A VFS can't tell the two statements' reads apart. Refusing the commit would have made every forgotten cursor a
conflict, and refusing all reads would have broken the loop that drains one. Now a further page is given only if it is
the same in the old snapshot and in the new version, and is a busy error otherwise (`transaction/src/post_commit.rs`). The
replay holds such reads to the version that the connection committed.

## Does it catch a broken rule?

`scripts/break-rules` breaks 36 things, one at a time. At fadc00f all but one were noticed: no test had a merge whose cells fit
the page but not beside its header. One does now.

| noticed by | broken |
| --- | --- |
| the replay | rule 1 for leaves, overflow pages and page 1; rule 2 in three ways; rule 3 in two; merging, and its check for overlap; placing new pages, and mending their links; moving a snapshot past a changed leaf or interior page; five duties of the client |
| directed tests | forgotten and unsaved commits; freed and staged interior pages; reserved bytes; a page that may be an overflow page; a page's sort and order; a replaced child; a merge that doesn't fit; five limits on renumbering; rule 6; the ceiling |

The second row is left to directed tests, as SQLite gets there rarely or never. For example a row's bytes can pass
for a b-tree page only in a file of over 33 million pages, and a `VACUUM` that breaks rule 6 also breaks rule 1.

The first workload looked thorough and was not. Breaking rules showed where:

| missed | why | cure |
| --- | --- | --- |
| overflow pages, in 60 rounds | an update changed a row's first bytes too, and so its leaf | change only the last two |
| rule 2, in 40 rounds | a child that moves has nearly always changed, except the last leaf at an append | a mix of appends |
| rule 3: first at round 34, then not in 60 | a few hot keys, the first cure, made it worse; churn probably drives them out of interior pages | one probed key, which keeps changing: round 6 |
| reads kept across a commit, in 60 rounds | the next transaction seldom read the same pages | repeat the cursor's query: round 3 |

The last two cures came after the long run. Rule 2 and overflow pages are still found late, at rounds 27 and 33.

Three breakages turned out to be harmless, and left the script. Overlooking links to or from overflow pages only
keeps those pages from moving. And a merge can't lose its last divider, as two edits that don't overlap keep the
one between them.
