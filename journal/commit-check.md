# Checking what commits, instead of inferring it

[design/rows.md](../design/rows.md#what-is-checked-and-what-is-trusted) lists the checks. This is why they exist, and why they have
that form.

## The problem

A transaction that is validated by rows commits a list of changes, and SQLite's own pages are thrown away. In 9bf803e that list
came from signals: trace events said where a statement began, its first word said whether it was a savepoint, and a figure for
memory said whether SQLite's cache was empty. Each signal had an argument for why missing it was safe. Nothing compared the result
with what SQLite had written.

Readers who had not written the code found four ways to make `COMMIT` succeed without a write. For example, a byte order mark
before `SAVEPOINT` hid it from our tokenizer. `ROLLBACK TO` then named a savepoint that we did not know, which we took to be older
than the transaction, and so we dropped the whole list. The connection went on seeing its writes, since they were still in its pages.
A replay of 1.4 million random attempts had found none of the four, because it only did what its author had thought of.

So patching each signal was not enough. We wanted checks that would have caught these bugs without knowing of them.

## The list against the pages

| option | what came of it |
| --- | --- |
| Commit the difference between the snapshot and SQLite's pages, and keep no list. | The list is also what the pages are made from when the snapshot moves. A write that is lost there is in neither. And the same code would make the answer and check it. |
| Fold the list by key, and compare that with the difference. | It needs rules for a row that is changed and changed back, and for sequences. More to get wrong. |
| **Apply the list to the snapshot, and compare the rows of the two sets of pages.** | Chosen. It is what the owner will do, and the comparison shares no logic with the code that made the list. |

Only the third was built. It runs whenever the list is about to be used, so before a move of the snapshot as well as before the commit.

Our first version compared only the trees that the list names, and took any other written page for a lost change. That refused about
one attempt in a hundred in rounds of the replay with loose ids: showing SQLite a rowid allocation rewrites the page of `sqlite_sequence`, and
taking it back leaves the same rows in other bytes. Now every tree that was opened for writing is compared. A wrong name there can only add work.

The check found one bug that nobody knew of, once in 30,000 attempts. SQLite can give a long index entry the overflow page of the one that it
replaces. The two cells are then the same bytes, and the list had an update of a key that did not exist.

## Savepoints, from the journal

| option | what came of it |
| --- | --- |
| Mend the tokenizer, and fail on a name that we don't know. | A savepoint that we missed, with the name of one that we know, still rolls back to the wrong place. |
| Read SQLite's own list of savepoints. | More of its private memory, and we would still have to hear of the rollback. |
| Watch the journal's file. | There is none with `journal_mode=MEMORY`, and the journal of a savepoint stays in memory until it has 64 KB. |
| **Recognize the playback.** | Chosen. |

To roll back, SQLite writes each page's old content straight to the file, and we know what each statement found in each page that it
wrote. So the writes themselves say which statements are being undone. The code that followed savepoints is gone, and a rollback now
works even after the application has taken the trace callback.

Two details cost some thought. A second rollback to the same savepoint plays the pages of the first again, so undone statements stay
in our record. And after a move, a page can be as it was although the transaction has changed a row of it, since that row now lies in
another page. If two places then fit the playback, we don't choose.

This also closed the open case of promise 3. A playback of pages from an older snapshot always comes through the file, even when it goes
into the cache too. We can't fail that write, since it looks just like a rollback of the whole transaction, which must succeed. So the
transaction is poisoned at that moment instead.

We first took *any* write of such an old content for a playback. The generator of workloads then found a transaction that always
failed: it deletes a row and adds it again, and a trigger takes the parent's count down and up. What SQLite writes while we flush its cache is
now exempt, since no rollback runs inside that call.

## The cache

A cache flush used to be believed if the caches' memory was no more than at the start. It was even skipped then. That figure covers all of a
connection's files, so another that shrank could hide a dirty page of ours. Now SQLite is always asked to empty its cache, we know of no
reason why it would not, and the figure must be equal. If all of that is fooled, the page gives itself away when it is written, since
SQLite has not read it since the cache flush.

## A mark in the cache

To make SQLite pick a rowid allocation's id in a table without `AUTOINCREMENT`, we show it an empty row below that id for one statement. With
`RETURNING` that statement can be left open, and the next one then met the row in SQLite's cache, where the file can't stop a write.

Never marking such a statement would make `INSERT … RETURNING` take a whole round trip and log write for each row, which is what rowid
allocations are there to avoid. So it is marked only once it has been seen to end before the next begins, and `query_only` is set for as long as
the mark is in the cache. That left the driver that takes one row and resets: SQLite tells of a reset beforehand, while the cursors still hold
their pages. We tried on paper to lift `query_only` then, which leaves a hole, and to keep it, which fails an innocent blob. So in that one case
the callback does the reset itself, and then removes the mark.

## `RETURNING` beside another statement

A predicate lock covers what one statement will read. A second statement used to break it, and both were lost, though the first had given its id.

| option | what came of it |
| --- | --- |
| Always take the whole database. | About 100 such inserts a second with 1 ms on every link (study), where predicate locks give thousands. |
| Commit at the first row. | A commit hook, a deferred key or a later `BEGIN` can still undo the statement. And nothing can stop a row if that commit fails. |
| Turn the predicate lock into the whole database when the second statement comes. | The snapshot can't move under an open cursor, so this fails whenever anyone has committed, which is when predicate locks are used. |
| **Refuse the second statement its pages.** | Chosen. It fails alone, once, and the process then takes the whole database for the first. |

We had also guessed a statement's size from a list of functions that inflate. `x || x || …` was not on it. It is now a list of those that don't.

## Showing it

`false_hints_cost_attempts_and_never_an_answer` plays the replay of rows while each transaction has one kind of hint wrong in a quarter of
its uses. Changes are also dropped from the list, as a mistake in the comparison of pages would do, except under a predicate lock, where the row
has already been given and such a mistake can only be reported. Its first run showed that a mark could still be met if two events in a row were
lost, which is why `query_only` is set with the mark and not when the next statement is heard.

Twelve rounds of false hints did not notice when the check was taken out that refuses a write to a page which SQLite was not given. It takes two false figures
for memory in a row, and then a commit as pages. The test that was meant for it never fooled the figure, so a second has another database give up a page
in the middle of a statement. Without the check, that erases another writer's commit.

One kind at a time is a real limit. If a cursor's pages stay in the cache and the figure for memory lies as well, nothing at the file can tell.

## What a second reading found

A reader who had not written these checks was asked to lose a write, and found no way. That reading did find eight other bugs, of three kinds.

- **Inputs that change between a query's rows.** The dry run reads `last_insert_rowid()` and the bound values once, at the start. An application can
  change both while the query is open, and lead it to a row that no range covers. Such values now count only up to the first row.
- **State that outlived its reason.** Counters were restored from a rerun that had never happened, and `query_only` stayed set when an interruption stopped
  the pragma that lifts it.
- **Ids at the edges.** A maximum rowid of 0 also stood for an empty table, and a commit as pages could hide an id beyond its loose allocation.

## What a third reading found

A new reader found no way to make `COMMIT` succeed without a write, but three ways to lose the write of a `RETURNING` statement outside a
transaction, with no fault. One needed only plain SQL.

| trigger | cause |
| --- | --- |
| `sqlite3_clear_bindings` between the row and the reset | The cure for changing inputs, above, took it for another run. |
| Deleting an index entry beside one with a long key | The comparison lacked an overflow page that SQLite had had no need to read. |
| `WHERE id > 3.5`, where rowid 3 ends a leaf | SQLite seeks rowid 3, and so read a leaf that the dry run had not. |

They are one kind. **Our checks fail safe by falling back to pages, and under a predicate lock that is not safe,** since the lock covers no page
and the row is already out. The statement then loses to a writer of a neighbouring row. We had thought of the checks as costing only attempts.
The replay missed all three because it makes none of those calls or keys, and even then a rival must commit to that page in the same moment.

Each trigger is fixed and has a test.

## What a fourth reading found

The next reader found no more of that kind in 20,000 predicate-locked commits of 42 shapes, but four more lost writes of a second kind: **the statement
stays as rows, and the owner refuses it for something that the grant never checked.**

| trigger | the first fix |
| --- | --- |
| It reads `sqlite_sequence` as a table, and another writer's insert raises a sequence. | That insert waits. |
| With 64 KiB pages, one insert splits 44 full indexes, which is more than a commit may edit. | No predicate lock unless 32 pages for each change would fit. |
| A deleted divider is replaced by a key of 9 MB, which the owner can't afford to read. | A key of over 64 KiB nearby means the exclusive lock. |
| `INSERT OR IGNORE` of several rows with loose ids used up more ids than were counted, and handed out another writer's. | Ids are counted as they are picked. |

The middle two were cautious bounds, and not proofs. Another writer could add the long key between the snapshot and the grant. And a full log, the
history's quota or an overloaded server could still refuse the commit.

## A fallback that is safe

Seven bugs in one mechanism said that it was the wrong one. A predicate lock reserves a *forecast*, and so every limit of the commit had to be forecast
too. Any other transaction that meets a limit starts again as pages, and this one can't start again.

| option | what came of it |
| --- | --- |
| Send the real changes before the first row, and run the statement again if they are refused. | SQLite won't write out a page that a cursor holds, and nothing that we are told of between the last change and the first row can fail the statement. |
| Rehearse the statement, reserve what it did, and run it again. | `random()` and the clock differ the second time, and the application's functions and hooks would run twice. |
| Give predicate locks only to an `INSERT` of one row. | Its key can still land beside a long one. And ORMs that send every `UPDATE` with `RETURNING` would go one at a time. |
| Lift the owner's limits for a holder. | A write token could then stall the server with a key of a gigabyte. |
| **Convert the lock, and let the client do the work.** | Chosen. |

Only the last was built. The lock has kept what the statement read, so its list of changes is as good in the newest version as in its snapshot. A holder
that is refused keeps its lock and converts it, which shuts out all other commits. It then checks its ranges and makes its changes in the newest version, with the
code that the owner would have used and no limit, and commits pages. Nothing can conflict with those, and they can be staged if they are many.

For example, a `DELETE … RETURNING` removes a divider of an index, whose place is taken by a key of 9 MB. The owner won't read that key, and refuses. The client
converts, fetches the key's 2,200 pages, and commits three. The others wait for that long, and the statement's row is gone as it was told.

Two holders can't wait for each other's locks to end, so a converted lock does not exclude the other predicate locks. It only makes their commits wait, and
its pages hold no change that its own predicate lock had not foretold. The two bounds above are deleted, and their tests now assert that the lock was converted.
Removing them showed a third limit that nobody had listed: the client's own comparison refused rows of over 4 MiB.

The other refusals pass with time, and have one rule. **A commit that is owed has no timeout while the owner confirms its reservation.** The client asks that
after each failure, so a refusal that is added later needs no thought. When the owner or the connection is lost, the answer is no, and the usual timeout applies.

A reader of the first version lost rows with it in three ways. The validator took a converted commit for any commit of pages, and so closed the loose
allocations below its own, other holders' among them. Now an allocation under a predicate lock is good whatever else has been noted of the table. The commit was owed only from when it began, but FTS5 reads and spills before that, as the statement is reset. So it is now owed from the first
row. And a margin that counted from the file's present size let a holder of the exclusive lock grow it without end.

The same reader got a write skew. A converted commit carries no ranges, since the client has checked those. With the network stalled for 5 s it lost its lock,
and was validated by its pages alone. It now insists on the lock, and so commits only directly after the version that was checked.

Taking the timeout away also made a deadlock: seventy commits that waited for a holder had all of their tenant's memory on the server, so the holder's own was refused for ever.
Now those who wait are turned away when a holder has to ask for confirmation, and a holder behind a converted lock waits in its own process.

What remains is a disagreement between the dry run and SQLite, which is a bug of ours and not a limit. If SQLite has read a leaf that the dry run did not
visit, we can't tell before the first row whether it was to rebalance. Afterwards we can, and if it was not, and another writer has changed that leaf, the
choice is between losing the row and committing what may not be serializable. We lose it, and say so at the connection's next use.

## What a fifth reading found

No way to lose the write of an explicit `COMMIT`, or to erase another's. But there were twelve more outside a transaction or with ids, three of them silent. They had four causes.

| what we had taken on trust | how it failed | the rule now |
| --- | --- | --- |
| A statement without `RETURNING` commits as it ends. | SQLite commits as the *last* running write ends. An open `PRAGMA journal_mode` counts as one, and so does a write that was busy and has not been reset. An `INSERT` beside either succeeded with no lock, and lost later. | `may_commit_late` asks just that. Such a write takes the lock, is never run again, and has a failure reported at the next use. A predicate-locked statement is accounted for whoever commits it. |
| Whatever can fail such a commit has been looked at before the row is out. | A write to a second database, an earlier loss that had outlasted its rollback, and `PRAGMA temp.query_only`, which no file of ours is shown. And new reasons for a refusal had come in a variant that ended the predicate lock. | The first three are refused at the write. There is one variant for a loss, and one exit for a failed commit. |
| A mark changes nothing but the next id. | It split a leaf, and the new page counted as one that the dry run had missed. An id that the dry run could not know met the mark as a duplicate. | The mark's pages count as visited, and an unknown key may be anywhere. |
| All of a statement's new ids are SQLite's picks. | An id that was given below a marked sequence did not raise it. One above the allocation took the next pick out of it. Both gave an `AUTOINCREMENT` id twice. | A statement that may give an id takes no loose ones in that table. |

One fault test was wrong by then. It refuses one request and demands that the application hear of it, but a commit whose rows are out is now tried again while
its owner confirms the reservation. Each such trial is now run twice: as before, when the data must be saved, and with the confirmation refused too, when the application must hear.

## What a sixth reading found

| what we had taken on trust | how it failed | the rule now |
| --- | --- | --- |
| A commit that changes no row leaves SQLite's cache as the snapshot has it. | An `UPDATE` that sets a key to what it was can move rows between leaves. With `PRAGMA user_version` left open across its commit, SQLite kept those leaves, and the next write saved one without its siblings. That erased other writers' rows. | After any commit by rows, even of none, the cache is of no version. |
| Whether a write commits late is known as it begins. | A write can stop halfway with the file reserved, as when an attached file is busy. Another then joined it with no call to the file, and was dropped when the first was run again. | The second is refused as it starts. If that is not heard, a commit that took more than one step is never run again, and its failure is reported at the next use. |
| To run a lone statement again repeats all that its transaction did. | An SQL function had inserted a row and remembered its id. The second run did not insert it. | A statement inside which the application has written is not run again. |

## What a seventh reading found

The replay had lost one returned row in seven million attempts, and this reader found out why. To go from rowid 70 to 71, SQLite first tries the next row, which may be in
a leaf that a search would not come to. The dry run had not visited that leaf, so it was validated as a page, after the row was out. 

We first had the dry run take the same step (2460685), and had the replay fail on any unvisited page under a predicate lock, which needs no rival. That cured the case and not its
kind. The next reader lost a row again by deleting the next one first, the replay found a deletion from an index's interior page within a million attempts, and a cold `IN` list took up
to 16 round trips where it had taken one. **Now a page is judged as it is read,** before any row is out. The statement may have what its dry run visited, the way to each foretold write, and
the siblings there that a split or a join would use. For any other page it starts again with the whole database. The price is that those siblings are trusted as the rest of a visited leaf is.

Two of the last fixes had bugs of their own, and two were incomplete. A write that can stop halfway at a row now takes the lock if the trace callback has not heard it. The same for any
connection with an attached file cost its lone writes up to 88% in failures, and was taken back. And a
function's write that the callback does not hear is still [lost in a second run](../docs/promises.md#8-no-silent-loss) that does not repeat it. To run no statement again
under another's trace callback would rule that out, and give busy errors to every program that logs its SQL.

We had also taught the replay to expect two errors that are not busy ones, after a failure that an interruption or a constraint had hidden. The reader refused that, rightly.
Such a write or commit is now interrupted and rolled back, like any other statement in a failed transaction.

## What an eighth reading found

Besides the above, one silent loss. SQLite keeps the savepoint of an outermost `RELEASE` that has failed, and we had guarded against that only where the commit itself fails. It can also fail
before, in a module's flush, or after, with nothing to save. The guard now lies where all three end, as the file is unlocked. And 70,000 random expressions gave two values on which the dry run and one release of
SQLite disagree: `-0.0` as an integer, and a generated real in a temporary table. Both are now unknown to it. Any such disagreement can still lose a returned row, or validate the wrong row of a leaf.

The long replay then found a write that had been rolled back and was committed, once in about fifteen million attempts. A row went from A to B, and inside a savepoint back to A and on to C. After two rollbacks,
the journal's page fitted the undone statement that had found A, as well as the first. The commit's check catches that, but not if the snapshot has moved and the pages are made anew from the list. A statement
that a rollback has passed over is now no place to go back to. We have this cause from the replay's record and a test of the list, and did not stage it again through SQLite.

**Every reader so far has found something.** The last fixes have been read, but no ninth reader has been asked to lose a write.

## What it costs

With 200 writers of `hot` and 1 ms on every link, the client's processor time for a commit rose from 992 to 1,199 µs with random keys, and from 1,026 to
1,319 with serial ones (medians of three alternating runs, 9bf803e against e85e5e2). That includes reading each statement's own instructions. The rates
of those runs overlap. A profile put a sixth of the client's time in the comparison, nearly all of it listing the rows of leaves that had the same cells.
Comparing those directly halved it.

Three alternating runs of 9bf803e and f384b67, with 200 writers and 1 ms on every link. That commit also has `ids declared` and the new
rules for waiting. These are medians, with ranges. No run lost more than 0.1% of its attempts.

| | commits a second, before | after | client's µs for a commit, before | after |
| --- | --- | --- | --- | --- |
| `hot`, random keys, 50 MB | 4,020 (3,829 to 4,155) | 4,059 (3,269 to 4,616) | 1,020 | 1,161 |
| `hot`, serial keys, 50 MB | 3,670 (3,475 to 4,178) | 3,645 (3,267 to 4,100) | 1,036 | 1,318 |
| `hot`, serial keys, 4 MB | 2,560 (2,385 to 2,673) | 2,510 (2,442 to 2,648) | 1,113 | 1,194 |
| `returning`, loose ids | 3,838 (3,478 to 4,465) | 5,125 (3,407 to 5,166) | 558 | 609 |

## A change that a later one hid

The replay with false hints once saved id 270 where SQLite gives 271 (seed 403). A transaction added 2 to a row of `sqlite_sequence`, and then inserted. If the first change is
dropped from the list, the insert goes as rows, and raises the sequence to just what the pages hold. So the check finds nothing missing, though the id rests on the snapshot's sequence.
An insert now goes as rows only if the list explains the sequence that it finds. We know of no way to lose a change but the test's own.

That cause came from reading. An independent check then staged it with the comparison taken out: one writer holds the next id, and the other's addition falls off
its list. The second took the third id after the stored sequence, where SQLite gives the fourth, as in the replay's record.

It also found the cure incomplete, since only a statement whose id SQLite picks was compared. One that *gives* its id overwrites the sequence too. Beside a writer who raised the sequence by 9,
an addition of 2 and an id 10 above it left it 10 higher and not 11, in all 7 of 600 attempts that had lost just that change. The comparison is now made for every sequence that a statement may raise.
The replay with false hints then passed with 36 new seeds, from 47000 on.

## An assumption

The known issues had a bold line with no instance: that a disagreement between a dry run and SQLite could hide a conflict. A VFS sees pages and not rows. So the check can prove that
SQLite read no page which the dry run did not, and wrote just the predicted rows, but not which rows of a shared page SQLite looked at. Only validation by pages does without that trust, and
`pagefold set NAME validation pages` chooses it. No bug is open there, so the line is now an assumption of promise 2.
