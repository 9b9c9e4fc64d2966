# Digests, authors and the cluster's log

A commit's checksum is an XOR of 64-bit hashes. Any 65 changes have a subset that cancels out, so a price in an export could be
changed with the checksum intact; `tests/tests/auditors/proof.rs` does it. A longer hash only takes more changes.

## The construction

A commit must update the digest from its own pages, since hashing 20 GB for each is out of the question.

| | state for a database | work for a page | |
| --- | --- | --- | --- |
| a Merkle tree over the pages | 160 MB for 20 GB, to be stored and versioned | a path of hashes | rejected for its state |
| a chain over each commit's changes | 32 bytes | one hash | rejected: a file can't be compared with it |
| LtHash, the lattice hash of Bellare and Micciancio with the parameters of Lewi and others | 2 KB | two hashes, each stretched to 2 KB | chosen |

Only the last was built, so the first two rows are estimates. The library is `solana-lattice-hash`, which is LtHash16 over BLAKE3.

## Nobody waits for it

The digest could have been put in the log record. But the sequencer renumbers and merges pages, so the hashing would have come
between ordering and the log, on the path that limits a hot database. A digest is a pure function of what is logged, so it need not
be logged. A task follows the head about 20 ms behind, while the replaced pages are still cached. Fold waits for it, and stores the
results with the 2 KB state. A new owner computes the unfolded digests again and gets the same ones. This also makes the digests
independent of the form in which a commit arrived.

Three cases needed more:

- **Old data** has no state, and reading a large database would hold up fold and so, in the end, commits. It is read in the
  background, and the chain starts where fold has got to by then. No digest is shown before that start is in the manifest.
- **A fork** needs the state at its version. It is wound back from the parent's if under 64 MB differs. Otherwise the fork reads
  itself through at its first commit, and its first fold waits for that.
- **A damaged pack** may hide a replaced page from a new owner. Fold must not stop for that, so commits go without digests until
  the database can be read again.

We first stored each commit's content digest and its own digest. After collection, the oldest version's digest could then not be
recomputed, so its content could be swapped unnoticed. Each commit now stores the *previous* digest in place of its own. That is
the same 64 bytes, and whoever learns a digest has computed it.

## What it costs

`pagefold bench hot --seconds 8 --warmup 2`, with tokens, three etcd members and packs in a folder, alternating on a quiet 32-core
AMD EPYC. It compares "Keep each commit's author and digests, and a log of what admins do" with its parent. The new build had a
subject of 20 bytes, and its benchmark was patched to set a note of 24 bytes on each connection.

| | commits a second, in order | median | page server's CPU for a commit, median |
| --- | --- | --- | --- |
| before | 5,523, 6,852, 6,626, 6,485, 6,862, 7,322, 6,494 | 6,626 | 627 µs |
| after | 5,997, 6,934, 6,357, 6,712, 6,826, 6,962, 5,900 | 6,712 | 677 µs |

The medians are 1.3% up and the means 1.0% down, against an allowance of 3%. The runs vary by more than that, so the firm figure
is the processor time: 50 µs for a commit, which is 2.4% of what client, server and etcd take together.

History grew from 70.8 to 149.1 bytes for each of 100,000 small commits (`scripts/audit-costs … bytes`), with that subject and a
note that had 16 random hexadecimal digits each time. That is 78 bytes, of the 100 allowed. 64 are the digests. Subjects and notes
are compressed together, so one that repeats costs almost nothing, and a note with more than about 30 bytes of randomness would
take a commit over the allowance.

## The cluster's log

An entry is written before its action, so that a crash can't leave an action unrecorded. The pack store alone would have done for
size, but an operator must be able to drop a database when the disk is full or the pack store is down. The commit store alone is
small, and is lost in the disasters that the pack store survives. So entries start in the one and move to the other within about
20 s. A tenant may have 2,000 waiting at a server, and then waits itself.

[trust.md](trust.md) has what these digests failed to catch at first, and how the log came to be chained.
