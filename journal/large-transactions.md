# Transactions of any size

## The problem

A 3 GB index build fits neither a client's memory nor a record of the log, and it has read so much that any
other commit would make it lose.

## What was built

- **The client spills.** Above 16 MB, written pages go to an unnamed temporary file, each at its own offset.
  A bitmap is the only index.
- **The commit streams.** Pages go to the owner in order, and into a layer like any other, in packs that no
  manifest names. One small record in the log publishes it. If either side dies first, the sweep deletes it.
- **Other writers wait**, from the moment that the transaction is known to be large until it is saved.
- **`restore` is such a transaction**, made by the command from a snapshot and the list of pages changed since.

## What was set aside

| | why |
| --- | --- |
| Streaming pages while SQLite writes them | It would shorten the commit, but SQLite rewrites pages, reads them back and rolls them back. The owner would need a mutable store for each transaction. |
| Letting writers of other tables go on | Staged pages cannot be renumbered, so any other commit that grows the file would take their places. That needs reservations, which the commit path does without. So all writers stall, for as long as the table below says. |
| Restoring inside the owner (built in cf55b41, removed in 06d8c67) | It saves sending the changed pages twice, but needed its own way through scheduling and exactly-once commits. |

Batches were at first matched to their commit by connection, snapshot and count. A batch that was held up by the
pack store could then finish after its client had rolled back and begun again, and its pages were committed in the
next transaction's place. Each batch now names the attempt that it belongs to.

A restore at first relied on its turn to keep other writers out. But turns are advice: one lapsed, a writer changed
a page that the restore had no reason to read, and validation passed both. A restore now commits only directly after
its snapshot, as a `VACUUM` does, and otherwise starts again.

A restore cannot copy page 1 exactly. A connection that slept through it would later meet a schema cookie
that it had seen before, on a different schema, and write to the wrong tables. So the cookie goes forward if
the schema goes back.

## Figures

`cargo run --release -p pagefold-tests --example large -- 3000 serve --cache 256MB`, and the same with
`cluster`. Sixteen writers run throughout, half of them updating the very table, and one reader. The machine's
load average was 55 to 90, and all files, Ceph's included, were in memory for lack of disk. So the times say
little about a real disk.

| | embedded | cluster with Ceph |
| --- | --- | --- |
| insert of 3.2 GB | 19 s | 30 s |
| `CREATE INDEX` of 3.0 GB | 54 s | 73 s |
| `VACUUM` of 6.1 GB | 129 s | 227 s |
| attempts lost | 0 | 0 |
| writers' longest stall, on any table | the whole statement | the whole statement |
| the reader's slowest query | 72 ms | 127 ms |
| the client's peak memory, with a cache of 256 MB | 534 MB | 489 MB |
| the server's, with a cache of 256 MB | 622 MB | **870 MB** |

The limit is 512 MB beyond the cache, and the cluster's server missed it by about 100 MB. Run again at 0a3a86a, with
`PAGEFOLD_SERVER_CACHE=256MB` and on a quieter machine, it is well inside:

| cluster with Ceph | time | the reader's slowest query | client's peak | server's peak |
| --- | --- | --- | --- | --- |
| insert of 3.2 GB | 23 s | 40 ms | 47 MB | 133 MB |
| `CREATE INDEX` of 3.0 GB | 55 s | 51 ms | 477 MB | 391 MB |
| `VACUUM` of 6.1 GB | 201 s | 93 ms | 547 MB | **464 MB** |

Nothing had been changed for the sake of memory, and I did not isolate the cause. In between, blocks shrank from 64 KB to
16, reads stopped moving between threads, and new packs went straight to the disk cache.

In the first runs most of the excess was the allocator's reserve, not data. With 700 MB tables the server peaked at 714 MB under
glibc, and at 347 MB when glibc was held to one arena. With 400 MB tables and mimalloc:

| | peak |
| --- | --- |
| blocks decompressed on the pool of blocking threads | 1,041 MB |
| the same, without huge pages | 682 MB |
| blocks decompressed on the reader's thread | 1,184 MB |
| **the same, without huge pages** (the runs above) | **527 MB** |

I had blamed the number of worker threads, and was wrong: with 4 instead of 32 the peak was 1,200 MB.

Ordering a commit used to index each of its pages under the owner's lock, and the reader's slowest query then
took 104 to 232 ms. A very large commit's pages are now kept as a set.

One database of 20.0 GB, on the embedded server under glibc with a cache of 256 MB. Its rows were made to
generate quickly and pack into 2.5 GB, four times better than Quayline's.

| | |
| --- | --- |
| `import`, with its check of the file | 82 s, in 28 MB of memory; the server's peak was 236 MB |
| `fork` | 0.01 s |
| a cold point query, and an update, at random | 1.8 ms each |
| `verify` | 28 s |
| `export`, identical to the source past the header | 114 s; the server's peak was 539 MB |

An import needs room in `TMPDIR` for the whole file, and a `VACUUM` for three times the database.
