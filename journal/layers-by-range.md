# Layers for a history that fits no cache

This follows [layers.md](layers.md) and [caches.md](caches.md). All figures are from single runs on a shared 32-core machine with a load average of 50 to 230. Counts and sizes are exact, and times are rough.

## The problem

Every earlier run had its packs in the servers' caches, and minutes of history. A study of commit 23cab19 at larger sizes found:

- With a disk cache of a quarter of the packs, a read fetched 340 times the bytes that it did with none, since each miss copied its whole pack.
- A cold page took a request for each layer back to its last image. After a batch job, the past cost 60 times the present, since one commit block outweighed a shard of the cache.
- On paper, the busiest database had 567 layers, and filled its cell in four weeks.
- One open reader kept every later version, a full disk had no room for collection's copy, and nothing erased a row.

## One request for a cold page

| option | |
| --- | --- |
| Keep all young layers on the server's disk | Free, but no help to a new owner, and it takes half of a small cache. Not built. |
| Store a page's *first* revision in each layer whole | Needs the page as it was before the layer, which no cache has at fold time. It also changes the revisions, by which a recovery compares histories. Not built. |
| Newest image with deltas backwards | The least space, but every fold rewrites old data. Not built. |
| **A *fresh image* after a page's last delta in each layer** | The page is in the cache then. It only repeats what is there, so merges drop it, a busy server skips it, and 23cab19 reads it. |

Fresh images alone would multiply the space: sixteen layers that each touch a fifth of the pages hold three more copies. So the base may now have later versions too, and collection merges
the oldest layers into it once a quarter of them is fresh images. `days --size 200MB --cache 16MB`, without and with `--before-upgrade`, which keeps the old layers but has the new blocks:

| | old layers | new |
| --- | --- | --- |
| requests for a cold page, now and 15 days ago | 3.85, 2.59 | **1.00, 1.00** |
| bytes for it, now | 16,714 | 2,783 |
| mean space, against what the window needs | 1.07 | 1.15 |
| bytes written for each byte of changed pages | 0.50 | **2.94** |

**The price is six times the writing,** and a base that is rewritten every five days instead of every twenty, which a backup must copy too. We took it, since at the target a machine reads some 100 cold pages a second, at
1.6 ms of Ceph's CPU each, and writes 0.2 MB. A server's fresh images are rationed at 1 MB a second, so `hot` pays nearly nothing for them, and its cold pages can still take several requests.

A history that dwarfs its database also gets a *full* layer now and then, so that no read needs older roots.

Two things went wrong. With the limit on merges scaled down, layers at that limit kept their images behind a base too large to be worth rewriting, and 19 MB of history took 65. A layer may now be four times its
database, and any run is merged if that frees a quarter of it. And a database of a few pages gained nothing but size, so those under 256 KiB get no images.

## Collection by page range

Neon's map of rectangles would have changed every part of backup and recovery, which take the layers for a list in order of time. Instead the list stays, and a layer can count for only a range of pages. Each step of a collection
adds one *part* in front, and cuts its range off the old layers, whose packs below it are deleted at once. The new base gets ahead of what it frees by at most a pack for each layer that it reads, so on a full disk it reads
fewer at a time, down to two. Freeing dead layers without writing would have passed the reproduction, but not a disk on which every layer has some live page.

## Pins

A copy of the whole version for each reader would cost more than it saves for readers at the window's edge. A base keeps each image under the version that wrote it, so an old snapshot can share all that has not changed.
Collection writes only the images that it would otherwise drop. The pages changed since are kept too, so a writer that outlives the window is still validated.

## The disk cache

| option | |
| --- | --- |
| Sparse files, with holes punched for eviction | No index at all, but a block of 2 KB takes 6 KB of disk, and the files' lengths add up to far more than the cache. Not built. |
| One file of fixed slots | The same waste, and a purge must overwrite. Not built. |
| **A file for each pack, with blocks appended, and rewritten with those that were read again** | Exact, and a purge is an unlink. It takes 16 bytes of memory for each block, so at most 4 million are kept one by one. |

A block now ends after one image. With a cache of a quarter of the packs, a read takes as many bytes as with none, and the past after a batch job costs what the present does.

**The aim of 500 transactions a second on one core is missed.** Five one-core machines with Ceph, each with 180 MB, 12 MB of memory and 45 MB of disk cache:

| offered to all five | 23cab19, in the study | now |
| --- | --- | --- |
| 400 | 4.9 cores, 537 MB/s, p99 714 ms | 3.4 cores, 18 MB/s, p99 157 ms, while the cache fills |
| most carried | 1,109 | 1,529, with a p99 of 2 s |

A transaction needs 2.3 requests without the disk cache, and 1.0 to 1.2 with it, which is what 55% of the packs can give for such even reads. The gateways and OSDs take three of the five cores for those, and the servers one.
No cache can close that gap. Reading through librados, past the gateway, might.

## Cells

A layer's name has its cell, as `guests/<group>/<database>/…`. The pack store already routes by the first id in a name, so nothing else has to know. Checkpoints stay in the database's own cell, since a recovery
must find the newest without asking cells that may be down. If that is full to the last byte, the spare copy gives way. The log does not move, so a cell can't be retired yet.

S3 can't say how full it is, so a cell's supervisors put Ceph's figures in an object.

## Requests

A light database made two puts for each fold, and four more requests for each eighth. Putting the checkpoint in the pack would have stored it before its manifest, and we rely on the other order to notice a commit store that has gone back.
So the pack goes in the manifest instead, and with it in the checkpoint, until there are sixteen or 160 KiB of them. Twenty databases with a commit every two seconds each made **108 puts and listings an hour, against 210,** over 24 minutes on a counting stand-in for S3. That is just short of half. Of those, 82 are the folds that a recovery's bound asks for.

A backup stored each idle database's checkpoint again, only because its clocks had moved on. Those are now in the run's one record.

## Sixty days

`days` with a window of 30 days, four writers, and checked readers of the past throughout. No answer was wrong. What the window needs is the packed rows, each text that they had in it, and 88 bytes a commit.
The first column is `--size 3GB --cache 256MiB --folds 8`, from before the merging of runs that are mostly images. The others are `--size 8MB --churn 1 --merge-limit 64KB --folds 17 --cache 1MB --forget-reader`.
A run of 6 GB was too slow on that machine, and 20 GB has not been run.

| | 3 GB | 8 MB | 8 MB, old layers |
| --- | --- | --- | --- |
| most layers | 38 | 46 | 2,325 |
| space against the need: mean, worst moment | 1.16, 1.51 | 1.30, 1.77 | 1.56 and rising, 2.06 |
| bytes kept and written for each byte changed | 0.103, 2.85 | 0.088, 2.11 | 0.109, 0.41 |
| requests to open the present | 23 | 21 | 2,344 |
| requests for a cold page: now, the worst past | 0.84, 1.01 | 1.28, 1.83 | 33, 30 |
| MB of memory, with the clients | 817 | 546 | 289 |

The small runs count the forgotten reader's version as waste, and read too little to warm their indexes.

**The memory is not explained.** It is about 540 MB beyond the cache in both new runs. We took it for the allocator's reserve in each thread, but two worker threads instead of 32 changed nothing, and building each pack in one buffer
showed no clear gain. The next suspect is the cache of indexes, which keeps those of deleted layers until they are pushed out.

In a profile of `hot` with 48 writers, which that machine held to 800 commits a second, zstd and all reading and writing of layers had 3% and 6% of the server's samples, and 12% with a window of 10 s.
Goodput was 766 and 822, and 738. There was no run with maintenance off.

## Zeroing

`PRAGMA secure_delete` is for one connection, and leaves copies of cells that a rebalancing has moved. So the owner clears pages, and tells the client to keep none of them. It can't find the ends of overflow chains among
staged pages, so the extension always clears those.
