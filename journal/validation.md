# Validation: strict snapshots, and new pages renumbered at commit

## The problem

With plain page checks every commit changes page 1, so of 200 writers one wins and the rest lose
([baseline.md](baseline.md)). The prior studies simulated a cure in four parts: a synthesized header, pages reserved
for each connection, interior pages checked by meaning through three version marks for each page, and snapshots that
move while a writer waits. They left open schema changes, topping up a reservation, a free list on which
`integrity_check` passes, and reads that must fail when no version fits what SQLite has cached.

Working through those open points led to a different design. The alternatives below were rejected on paper, not built.

## Moving a snapshot: by meaning, or by bytes

If the snapshot may move past a change to an interior page that has been read, SQLite may later follow a stale
pointer out of it. Then no version fits, and `xRead` has to fail. A busy error there leaves half a statement
visible, and an I/O error is not a busy error. It also takes a read version for each page, a record of entries that
left interior pages, and holding back freed pages, all of which is safety state.

We move only if **no byte** of any page read has changed, and use meaning only at commit. So the view is always one
physical version, and validation compares three images and keeps no marks. The price is a lost attempt when an interior
page splits during a wait. In one sample of `hot` that was about 60 losses of 350, most of them in `pay` and `cancel`, which
read two trees before they wait. Giving a head start in line to a writer that already holds a page keeps their waits short.

## Allocation: reserve, or renumber

SQLite reads the number of free pages once, from page 1, and takes a shorter list for corruption. `integrity_check`
wants that number exact. But once a snapshot moves, others have used some of those pages, so no list is both exact and
usable. A reservation doesn't get around this, and it can run out, or leak.

So there are two views, chosen at `xLock(SHARED)` from a hint:

- Readers and lone writers get the **exact** file. Its free list is laid out from a bitmap on demand. It never moves.
- A concurrent writer gets an **open** one: padded at the end, with no free pages. SQLite extends the file, as far
  as it likes, and at commit the owner moves each new page to the lowest free number and mends the one link to it.

Nothing is reserved, so nothing leaks or runs out, and a new owner has nothing to rebuild but the free set. What it costs:

- `integrity_check` inside a write transaction beside other writers is busy once. The retry gets an exact view.
- A root's number is a value in the schema, so it can't move. A schema change that begins its transaction runs alone, in
  an exact view. A later one leaves a gap, or conflicts once if the file has too many.
- The owner can't mend staged pages, so other writers wait for a very large transaction, and its client moves its new
  pages into the file's holes or to its true end itself ([holes.md](holes.md)).
- It needs to know which pages are b-tree pages. The first four bytes tell, while the file has under 2^25 pages. Above
  that an ambiguous page is validated by its bytes, and its commit keeps its numbers or conflicts.

## Merging interior pages

The studies found merging within the noise at 200 MB, and worth 31% at 20 MB. Here it came almost free: the
comparison that validates a read already yields the hunks that a merge needs (`validator/interior.rs`).

## What each part gives

The parts of validation were written together and landed in 90ef5ae, with page locks and concurrency limits, so there is no
measurement of each alone. [serial-replay.md](serial-replay.md) shows that each rule is needed for a right answer, and
[scheduling.md](scheduling.md) and [hand-over.md](hand-over.md) measure the later parts one by one.

## Wrong guesses

- That a cursor left open across a commit could simply keep its old snapshot, with its own writes on top. A new
  statement then sees a state that never was ([serial-replay.md](serial-replay.md)).
- That an exact free list could serve writers too. It took the counting argument above to see that it can't.
