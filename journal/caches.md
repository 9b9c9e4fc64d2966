# Caches

A page is looked for in SQLite's cache, the process's, the owner's memory, the owner's disk and the pack
store, in that order. Only the last matters to the answer. Times here are from a shared machine with a load
average near 70 on 32 cores.

## The process's cache

It holds each database as of the newest version that the process has seen. Every snapshot comes with the list
of pages changed since, so checking costs what changed, whatever the cache's size. The list comes from the
owner's memory, or else from the history, which any owner can read. Entries are keyed by the database's id,
which is never used again, so a new database of an old name shares nothing with it.

| a warm scan of 5,000 leaves after 100,000 commits to 64 of them | pages fetched | KB | round trips |
| --- | --- | --- | --- |
| under the same owner | 64 | 263 | 19 |
| after a fold and `kill -9` | 64 | 263 | 21 |

A client loses its pages only if its version has been collected, or [too many pages](large-databases.md) have changed.

**Scans.** The cache (`quick_cache`) keeps a newcomer only if it is asked for again. Prefetch defeats that:
the page is put in, and then asked for. So a transaction reads its prefetched pages from a small buffer of its
own. With a 4 MB cache, a working set of 300 pages and a scan of 5,081:

| | pages fetched by the scan | by the working set afterwards |
| --- | --- | --- |
| prefetch into the cache alone | 10,777 | 770 |
| **with the buffer** | 5,081 | 0 |

I had expected only the second column. The first is pages that were evicted between arriving and being read.
The buffer also serves snapshots in the past, whose pages the cache may not take.

**Idle connections.** 4,000 open databases in one process used one socket, one thread beside the program's
own, and 110 KB each. As many connections to a local file used 101 KB each.

The cache and the sockets belong to a URL and a token. A process that gives its connections different `url=`
or `token=` parameters has one cache of `PAGEFOLD_CACHE` for each.

## Stated staleness

With `staleness=5s`, a reader takes the last snapshot that the process was told was the newest, if it was
*asked for* within that time and the process has committed nothing later. That costs no round trip. Misses
are fetched as of that snapshot, so it is still one version. A transaction that is expected to write always
asks. One that writes unexpectedly is validated like any other, so it may get a busy error, but loses no update.

The time is measured on the monotonic clock, which stops while a machine is suspended. A staleness longer than
the retention window can end in an error that says the version has expired.

## The owner's disk

A new owner answers from the packs at once, with the reads of one batch in parallel. Each pack that a read
touches is then copied whole to `DIR/cache`, four at a time, and so is each pack that it writes. It is on by default with S3 (`--disk-cache 10GB`).

I weighed three designs, and built only the last.

| | |
| --- | --- |
| pages, in a library such as foyer | A page changes, so each entry needs a version and a way to tell after a restart that it is still live. Warming up is one request for each block. |
| byte ranges, behind the pack store's interface | It can't tell a damaged copy from a damaged pack without checksums of its own, and would hide the real packs from `verify`. |
| **whole packs, beside the code that checks blocks** | A pack never changes, and each block's hash is already known from the commit store. So there is no index, checksum or `fsync`: a bad copy is a miss, and is made again. |

The price is that old versions in a pack take room too, and that a database much larger than the cache keeps
four copies running. A pack that has just been written is not copied if the disk is behind, but only once it is read.
A read from the disk that takes
over 250 ms goes to the pack store instead.

A database of 106 MB, on Ceph with three copies, and again with 30 ms added to every request by
`pagefold bench relay`. The server was restarted before each figure but those from memory. One run each, in ms:

| | Ceph | Ceph + 30 ms | own disk | memory |
| --- | --- | --- | --- | --- |
| takeover, open and one point query | 61 | 282 | 12 | 9 |
| scan of 5,000 scattered leaves | 221 | 475 | 145 | 57 |
| 5,000 pages through an index | 308 | 506 | 295 | 175 |
| 20 values of 1 MB | 329 | 626 | 97 | 36 |
| 2,000 values of 10 KB | 222 | 466 | 155 | 47 |
| the join that can't be predicted | 623 | 812 | 544 | 231 |

The last row makes 3,500 requests one after another, and would take minutes if each cost 30 ms. It does not,
because a block brings its neighbours and the copies overtake it. An overflow chain would wait once for each
link, so the owner first reads the pages that follow it in the file, where most chains lie.

## Tiny caches

The serial replay has a case with a 12 KB cache, and a third of the fault check's clients have 1 MB. For the
servers, set `PAGEFOLD_SERVER_CACHE=2MB PAGEFOLD_DISK_CACHE=4MB`. Two rounds of 60 s with those, and with servers
killed, paused and cut off, kept every promise: 29 faults and 211,547 transactions, at f7aefe1 and 11bae2a.
