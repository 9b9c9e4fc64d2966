# What independent checks found

## Wrong answers without a fault

A reader who had written none of it went through validation, the client and the VFS, and tried each suspicion through
stock SQLite. Beside that ran a second serial replay, written apart from [ours](serial-replay.md), for what ours leaves
out: FTS4 and FTS5, R-trees, blob I/O, foreign keys, partial, descending and expression indexes, keys that differ only in
their overflow pages, 64 KB pages, UTF-16 and reserved bytes. In 100 rounds of nine connections it found no wrong answer,
and no hole was found in the six rules. The faults were all around them:

| what happened | why | now |
| --- | --- | --- |
| A commit lost 12,288 of its 15,000 updates, and succeeded. | The process had forked inside it, and the child merely exited. Its rollback wrote the old pages into the temporary file that it shared with its parent. The test of `fork` was too small to spill. | A child writes neither to that file nor to the journal. |
| Replacing a 1.5 MB value 100 times beside one small writer took the file from 369 pages to 6,246,584. At that rate SQLite's limit was 16,000 commits away. | The owner can't renumber staged pages, so they stayed behind the padding, and the padding grew with the size of commits. | 2,070 pages. The client moves them into holes (`transaction/commit/relocate.rs`). |
| With reserved bytes, 122 pages of rows were in a file of 184,429 after four seconds. | Such pages are not renumbered either. | Their writers get exact views, and so take no turns and conflict more. |
| A copy into a temporary table failed busy, and 992 of its 2,000 rows stayed. | A connection that was left in its post-commit state by an open cursor could not read on, and SQLite undoes half a statement only for an I/O error. | That one case is an I/O error. |
| A statement with a bound value of 200 MB took 9.2 s and 400 MB more. | Statement prefetch had SQLite print the value before it looked at its length. | 0.18 s. |
| `import` accepted the name `../x`, which SQLite can't open. | | Refused. |
| One test failed whenever it got the port of the test before it. | A process keeps its predictions for each URL. | No test gets such a port. |

For the growth we also considered refusing such a commit once, so that its retry would run alone in an exact view. That is
shorter, but a large transaction must commit on its first try. It is what we do for a root, which nobody can move: creating and
dropping a table 300 times inside `BEGIN IMMEDIATE`, beside another writer, had left 456,751 pages. Such a commit, if it is
small, now conflicts once when the file has 2^18 more holes than pages. A limit of 4,096 was tried first, and dropped because
it would fail a migration of any database that deletions had half emptied.

The same reader tried each command, option and pragma, with bad input too, on `serve` and on `cluster up`. What is left:

- A cold point query through a secondary index takes 6 round trips with its opening, at 40,000 rows, and
  `WHERE id IN (SELECT …)` took 821 to reach 4,829 pages.
- Python ignores an error from closing a blob or an unfinished `RETURNING`. Those no longer meet a conflict, and what is left is in
  [known-returning-row-is-lost](bugs/known-returning-row-is-lost.md).

## Wrong answers under faults

Another reader who had written none of it listed what the documents promise, and then went through validation, the
client's commit, ownership, the log writer and collection, looking for an interleaving that breaks one.

### What is promised

| promise | held against the record by | or else |
| --- | --- | --- |
| 1. Durable; exactly once; busy means not saved | `durable`, `serializable`, `strict_order` | |
| 2. Serializable; a conflict is busy and leaves no trace | `serializable`, `strict_order`, `errors` | |
| 3. One version, fresh, for failed transactions too | `one_version`, `strict_order` | |
| `staleness=` is a bound, and hides none of the process's own commits | `one_version` (new) | |
| 4. Exact history; times only rise; expired times are refused | `exact_history` | |
| Future times are refused; a healthy cluster refuses for no other reason | `exact_history`, `errors` (new) | |
| An open snapshot outlives the window while its client lives | `errors` (new); before, any fault excused its loss | |
| A fork, a restore and an export equal their version; dropping a fork spares its source | `copies` (new) | |
| 5. All or nothing | `all_or_nothing`, up to 25 MB | tests, for gigabytes |
| 6. No forks | `no_forks` | |
| 7. No stale votes | `no_stale_votes`, by their effects | the rejoin tests |
| No outcome is unknown while a majority is up; errors are the documented ones | `errors` | |
| SIGTERM fails no transaction; no fault damages a pack | `errors` (new) | |
| The cluster heals with no operator; `status` and `verify` agree; nothing panics | "recovers" | |
| Power loss | `pagefold-audit watch` (new), on separate machines | |
| Stalls are short, and other databases don't notice | | measured: [stalls.md](stalls.md) |
| Cursors across a commit, `ATTACH`, journal modes, backups, `fork`, read-only snapshots | | tests and the replay |
| Tokens, TLS and the limits on hostile clients | | tests and fuzzers |
| Growing, upgrading and overrides | | tests, for growing and overrides; an upgrade across versions is not tested |

### Findings

The rounds of the fault check had found none of these. Each was found by reading, apart from the last.

| what happened | why | now |
| --- | --- | --- |
| **A transaction that was rolled back was saved in place of one that was acknowledged.** `UPDATE` to A got busy; `UPDATE` to B committed; 223 rows were A and 177 B. 6 tries of 6 with 20 ms to the client, and 3 of 6 with none. | A's first batch waited for the pack store, came back late, and replaced B's upload. Uploads were told apart only by caller and snapshot. | Batches carry their attempt's id (b71a1e7). 0 of 6. |
| A restore was not equal to the old commit, 4 times of 4. | It read only the pages that differed, so only its turn kept other writers out, and a turn is advice. | It must directly follow its snapshot (13373ce). 0 of 4. |
| A reset connection ended a live reader's snapshot, 2 times of 2. | Pins were dropped with the socket. | They run their time (f005b6a). 0 of 2. |
| A reader with `staleness=` missed its own process's commit. | It had another token, and so another cache. | Fixed in 951b431. |
| With a window of 10 s, a time 100 s old was opened after an idle spell and a restart. | The window ran from the time in the last manifest. | Changed in c2e4bf6; promises.md states what remains. Not tried again. |
| Not reproduced: a takeover could overwrite the end of the log. | It trusted a plain read, and a paused etcd member is known to give a stale one (etcd's issue 20418). | Reads have a lower bound on their revision (86b7b44). |
| After a restart of everything, four commits were called unknown after 7 to 11 s, and not the promised 60. Sixteen other transactions got a final error. Seen in the record of seed 70202. | By reading: a server that lost a race for a database said "not the owner", and a client that was asking for the way took that as final. | Fixed in 633e784, and the check now flags it. Not seen in the 19 rounds of the last check. |

The first took three tries to show. With Ceph's gateway paused it did not appear in 21 runs; it took a pack store that held
one read. The recorded check still can't reach it, since the two transactions need one snapshot and its databases are never
that quiet. `pages_staged_for_one_attempt_never_end_up_in_another` guards it.

Nothing was found in the six rules of validation, in the lease and its resignation, in ownership records, in resolving a lost answer,
in closing a time, or in the sweep.

### Where the checks were wrong

- **No round on one machine had ever filled a disk.** The limit on a node's files takes `CAP_SYS_RESOURCE`, which was
  missing, and the refusal was ignored. It showed when all three etcd members were "full" and nothing stalled. Earlier totals
  of faults include these. A round now says that it leaves them out; real ones were tried on separate machines, with `watch`.
- **Partitions after a round's first leaked** on their busiest connections, until 637b8ba.
- `scripts/broken-builds` had rotted: one case named a file that had been split, one used a variable that was gone,
  and a newer rule stopped the stale vote of a third. With those mended and one added, all eight are caught.
- `a_lost_pack_does_not_stop_later_layers_from_being_merged` passed with its fix taken out. It looked only at the last
  count of layers, which happened to be 9, after 32 on the way. It now looks at every step.
- The commit stores' conformance test had been made to start over after any unknown outcome, which would have hidden a
  false "gone back" three times in four. It now does so only after an election.
- The check of restores missed the real bug at first, and then a planted one, because its rival seldom wrote inside the
  restore's turn. The rival now steps the restore until it is kept waiting.
- An outage excused any unknown outcome, however soon it came.

### Rounds

With Ceph and the default timeouts and limits, on a machine whose load average was 20 to 70. The check now has 31 more kinds of fault,
most of them on Ceph's daemons. Each round ran once.

| seed | commit | etcd groups | faults | transactions | acknowledged writes | forks, restores, exports | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 70101 | b71a1e7 | 1 | 111 | 1,694,721 | 425,417 | 132, 133, 161 | all kept; but its five full disks did nothing, and its partitions leaked |
| 70202 | 4573b23 | 2 | 54 | 1,112,275 | 334,885 | 101, 78, 88 | the seven kept; `errors` passed it, and once tightened finds the four early unknown outcomes |

In seed 70202 one database took no write for 28.5 s. That followed a pause of two monitors, together with a cut in etcd and wrong
clocks, after which two OSDs had to be restarted. Probably its takeover was waiting for packs.

## The last check

A third reader, who had written none of it either, repeated the check after the last fixes. On fa97f71 no promise was
violated in **663 faults and 9,997,742 transactions**, 2,394,542 of them acknowledged writes. Its parent a78ac29 differs by one
constant, and kept them in another 366 faults and 6,240,057 transactions.

### What it found

| what happened | why | now |
| --- | --- | --- |
| A large commit failed with an I/O error, "staged page 0 is out of order", 16 times in four rounds. It needs no fault, and no wrong data came of it in those rounds. | roaring 0.11.3's `remove_smallest` turns a run inside out if the cut falls on its end, so the holes that `transaction/commit/relocate.rs` chose grew by 65,536 pages. | roaring 0.11.5 (a78ac29). The four seeds pass. In 60,000 random sequences of set operations beside a `BTreeSet`, 0.11.3 differed in 2,012 and 0.11.5 in none. |
| By reading, as another reader had warned: reads that were stuck on the pack store could shut every database of their server out. | They counted as the server's backlog. | A database with no reads under way is let in (a78ac29). Only a unit test covers it. |
| Promise 7 said that a returning replica's vote could decide nothing. | After a restart of everything, it is that vote which elects the leader. | It says that an old disk may vote before it has caught up, but only for a replica that has every commit. That is less than the design's words, "catches up before it votes": see [rejoin.md](rejoin.md). |

Nothing was found in the newest code for these reasons:

- **Merged reads of etcd** stay linearizable. A read leaves the waiting list before it is sent, also when its first caller has gone.
- **Giving a restarted server its databases back** only picks a candidate. The ownership record and the lease still decide.
- **Sending a writer fewer changes** can't leave a stale page. Changes name the version that they start from, and a cache that is behind it is dropped.
- **A commit that overload holds back** still meets the list of barred ids when it goes on.

### Rounds

Each ran once, with Ceph unless it says "a folder", and up to five at a time, at a load average of 35 to 90 on 32 cores.
"Aimed" is `--only Everything,AllServers,Server:`. A seed that appears twice failed, and was repeated on the fix.

| commit | seed | settings | faults | transactions | acknowledged writes | large commits | unknown outcomes | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b6ecdd4 | 81001 | default | 92 | 1,731,358 | 492,888 | 145 | 8 | **`errors`: 1** |
| b6ecdd4 | 81002 | default | 83 | 1,887,712 | 526,193 | 164 | 3 | **`errors`: 2** |
| c71b385 | 82001 | default | 84 | 1,576,284 | 442,894 | 88 | 2 | **`errors`: 6** |
| c71b385 | 82002 | aimed: 2 groups, a folder | 63 | 355,307 | 101,332 | 35 | 0 | all kept |
| c71b385 | 82003 | 2 groups | 70 | 1,540,529 | 446,614 | 84 | 1 | **`errors`: 7** |
| a78ac29 | 81001 | default | 86 | 1,488,921 | 377,176 | 175 | 3 | all kept |
| a78ac29 | 81002 | default | 78 | 1,533,499 | 376,627 | 175 | 6 | all kept |
| a78ac29 | 82001 | default | 81 | 1,337,952 | 324,934 | 187 | 0 | all kept |
| a78ac29 | 82003 | 2 groups | 66 | 1,583,255 | 442,738 | 201 | 0 | all kept |
| a78ac29 | 83001 | aimed: 2 groups, a folder | 55 | 296,430 | 75,897 | 28 | 4 | all kept |
| fa97f71 | 84001 | default | 62 | 1,033,655 | 237,421 | 130 | 0 | all kept |
| fa97f71 | 84002 | default | 53 | 1,167,063 | 270,138 | 131 | 3 | all kept |
| fa97f71 | 84003 | default | 66 | 1,047,953 | 246,257 | 151 | 0 | all kept |
| fa97f71 | 84004 | default | 69 | 1,071,344 | 266,559 | 120 | 8 | all kept |
| fa97f71 | 84005 | default | 51 | 1,084,169 | 243,876 | 111 | 5 | all kept |
| fa97f71 | 84006 | default | 65 | 1,102,748 | 268,094 | 119 | 9 | all kept |
| fa97f71 | 84007 | 2 groups | 60 | 1,154,099 | 279,430 | 137 | 2 | all kept |
| fa97f71 | 84008 | 2 groups | 53 | 1,227,674 | 318,828 | 147 | 0 | all kept |
| fa97f71 | 84009 | a folder | 184 | 1,109,037 | 263,939 | 131 | 15 | all kept |

Every unknown outcome was one that `errors` allows: in an outage, or after a short timeout of the client's own choosing.

On both a78ac29 and fa97f71 the simulation passed seeds 0 to 9,999, with 193,050 faults and 1,682,820 commits. On a78ac29
the serial replay passed 300 rounds from seed 840000, with 198,187 attempts, and the late upload above was not saved in any of 6 tries.

**Not covered.** No round filled a disk, for want of `CAP_SYS_RESOURCE`, or cut the power. And 36 clients don't overload a
server, so its refusals were not recorded under faults; they rest on `tests/tests/servers/overload.rs` and on reading.

### Tests that had been changed

| change | as strict? |
| --- | --- |
| 0698006, no test gets the ports of the one before | Yes. Only the choice of ports differs. |
| c2e4bf6, a clock that jumps forward | Stricter, with four cases for two and a bound on space, but for one thing that changed on purpose: commits stamped by the wrong clock now expire only once somebody vouches for the time. |
| c2e4bf6, a clock that is wrong for long | Yes. The old case is the first of three, now with a trusted clock. |
| ce9509a, a lost pack | Stricter. |
| 04aba97 and 68f08f2, etcd's conformance starts over | Slightly weaker. A wrong answer still fails at once, but up to three false timeouts or "gone silent" pass. |
| 637b8ba, partitions that don't leak | Stricter. |
| 951b431, staleness | Yes. A writer in the same process is now always seen, so the stale cases need another. |
| 0e5200f, a post-commit read's error | Yes. It names one extended code, as before. |
| fadc00f, the fuzzer | Stricter, by one kind of request. |
| 0455b2c, `tcl_differences.txt` | Weaker. Five files about the shared cache are excused whole, where one had four tests named and the others none. |
