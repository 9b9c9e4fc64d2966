# The layers, checked and made cheaper

This follows [layers-by-range.md](layers-by-range.md). Figures are from a shared 32-core machine with a load average near 100. Counts and sizes are exact, and times are rough.

## An independent check

Every test of collection used layers of one pack, since a pack is 8 MB. So no test had cut a layer that also had commits in more than its last pack. The size of a pack is now an option of
the history, and `interruptions.rs` runs with packs of 2 and 16 KB. It stops collections, purges and moves at random steps, and then reads pinned versions, forks, backs up and recovers. Seeds 0 to 400 pass.

| found | how | now |
| --- | --- | --- |
| **A collection deleted commits that were still needed.** A layer's commits begin in its last full pack of pages, and its last block of pages follows them. A cut above all of its pages took that pack. | reading | A cut stops before the first pack with commits. |
| `verify --all` reported damage while a collection was half done. | the new test, at its first seed | It leaves out the packs that no lookup reaches. |
| A cut changed a layer's fingerprint. Collection is what finds damage, and a backup could then neither mend nor rebuild that layer. | reading | The manifest says how much was cut. |
| A pack in another cell than its database's could not be mended. | reading | Its name is accepted. |
| A standby took over a database whose packs had moved to a cell that it did not know. | reading | It checks each manifest. |
| A new owner never made up for fresh images that the last had left out. | reading | It does. |

We found nothing in the pinned versions, the inline layers or the zeroing. The last two were only read. These ran for the first time, and worked: the Ceph managers' report of space, rebuilding a full layer,
a purge that reaches a second server, `recover --from` with two lines, and creation that avoids a cell with no room. A real bucket's refusal for its quota has still not been run.

Three tests had been changed with the layers:

- `space_levels_off` became looser. It had compared days 20 to 40 with the first ten, and now compares two halves that both have the spike of the day on which all pages are stored whole. It gained a bound of three times a fresh load.
- `a_follower_reads` became looser in one way, since no background work runs beside the reads, and stricter in another, since it now collects.
- `growth` asserts no less. Its test of spreading now feeds the planner made-up loads, so it no longer covers their measurement.

A second independent check restored what the layers allow:

- `space_levels_off` has its old bound again, of 2.2 times a fresh load, on all but one day in twenty. It can't hold on that day. Every page of the test is edited equally, so all their chains fill at once, and the new
  images lie beside the old until the next collection. Days 21 and 42 take 2.69 times a fresh load, and the others after the first at most 1.86.
- `a_follower_reads_exactly_beside_its_owners_maintenance` has the old workload and seed. That a follower never refuses can't hold, since an owner deletes a layer without waiting for it, and one of the 200 checks meets that.
  The test demands that such a refusal says to try again, and that the answer is exact once the follower has caught up.

## Six times the writing

A fresh image is about 17 times its delta, and each byte of them brings on four of collection. On 43 machines with a window of 60 s, 2 MB a second entered each machine for 27 commits. Yet images spare no request
while the disk cache has every pack.

| option | |
| --- | --- |
| No images while the cache has room | A month's history would have to be rewritten on the day that it fills, or that a machine with a smaller disk takes over. Not built. |
| **The same, for windows under 15 minutes** | There is little to make up for. |

Collection also took new pages for garbage, so a database that was filled under a short window was rewritten each time that it had grown by a fifth. It now counts the last image of each new page as needed.

## A full disk cache

A new owner whose cache was full read its busiest database block by block for 45 s, and a standby copied nothing. Copying a pack after a fixed number of misses would bring back the thrashing that blocks were meant to end, since with even
reads every pack gets there. So a pack is copied if its share of all misses is three times the share of the cache that it would take.

## Past the gateway

Five one-core machines with Ceph, each with 180 MB, 12 MB of memory and 45 MB of disk cache. Three also run etcd. Each figure is of 10 s.

| offered to all five | through the gateway | through librados | and no tracking of OSD requests |
| --- | --- | --- | --- |
| 1,500: carried, p99 | 1,388 and 1,045; 2.2 and 3.5 s | all; 72, 420 and 342 ms | |
| 2,000 | | all; 289 ms to 1.8 s in four | all; 41 and 294 ms |
| 2,500 | 1,088 and 1,124 | 2,448 and 2,587; 437 ms and 1.5 s | 2,476 and 2,513; 725 and 177 ms |
| cores there: servers, gateways, OSDs | 1.1, 1.9, 1.1 | 2.2, 0.05, 1.4 | 2.2, 0.03, 1.0 |

**A core now carries 500 a second, but not within the p99 limits** of 25 and 100 ms. The first column is of an earlier commit, and the last was measured later in the same run as part of the second. The worse periods have twice the traffic between machines, which
points to folds and their standbys' copies. A profile has no peak: half of the busy time is outside our code. A dictionary for zstd would let the same cache hold more, and has not been tried.

The first attempt gained nothing, and said nothing: over an encrypted link, `rados_aio_read` fails small reads with `ERANGE`, and each went on to the gateway. A read operation has no such fault.

### An independent check of that path

A small program ran `store/rados.rs` by itself against Ceph 16 with one monitor, one OSD in memory and encrypted links. Sixteen tasks read random ranges, some past the object's end, and four of them gave up after 1 ms.
It compared every byte, and no answer was wrong.

| trial | before | now |
| --- | --- | --- |
| Return from `main` within 0.4 s of starting | **7 of 160 died of SIGSEGV or SIGABRT** | 0 of 480. A process that has used the library ends with `_exit`, so no destructor runs under its threads. |
| Freeze the OSD and the monitor for 23 s | Reads resume afterwards. | The same, up to 10 s later. |
| Found Ceph anew under the same id, with two readers | **Every read waited 1 s** before it went to the gateway, through all 65 s of the trial. | After a second with no answer at all, the link rests for 10 s. Two reads in 11 s wait. |

Shutting the library down in order could wait for a silent monitor, so we did not try it. Resting after any one slow read would send a busy server to the dearer path just when it has no time to spare.
After a refounding, a server still uses the gateway until it is restarted. No test of the suite covers the exit, which takes a Ceph and many runs.

By reading: a cancelled read owns its buffer until the callback, a pack is one object that is never sparse, and the links are encrypted exactly when Ceph's others are. The server connects as `client.admin`,
though a key that only reads one pool would do. Replacing a pack under a reader was not tried.

## A cell that refuses every put

No pack may be deleted until a checkpoint lacks it, so such a cell could never drain. Checkpoints now go with the new layers. A recovery must still find the newest without asking cells that may be down.

| option | |
| --- | --- |
| Always list every cell | Each takeover and sweep would need all cells. |
| A signpost in the database's own cell | It takes the one put that can't be had. |
| **A signpost if possible, and otherwise an empty folder** | Deleting works in a full bucket. Only a folder with no checkpoint makes a server ask the other cells, and a recovery adds the signpost with its fence. |

## Retiring a cell

Moving a database's log to another group would need a record of where each id lives, in clients, servers and a recovery that has no catalog. Moving the *group* needs nothing new: layers name their cell by a group, and votes already move
between machines. So `cluster retire-cell` empties the bucket, and the configuration then gives its groups to another cell.

An independent check found that this lost an acknowledged commit. A layer chooses its cell when it is begun, so a large commit that outlasted the command put its last packs in the old bucket, after the copy. And a database that was erased after
the copy kept its packs in the new one. Refusing puts in a closed cell would have failed that commit, and done nothing for the erasure. So a closed cell names its successor, and every put and delete is made in both.
`--cancel` at first left the copies in the successor, where no erasure reached them, and where a second retirement would have taken them for current. To pass deletes on for ever would tie an open cell to another's outages.
So it deletes them.

It did that before it opened the cell, to be safe to repeat. An independent check found that a cancel then failed while the successor was down, which is when it is needed most, since every put in the closed cell fails too.
It now stores a list of the cell's objects, opens the cell, and only then deletes the copies and the list. If the successor is down it says so, and the next cancel, or the next retirement into that cell, goes by the list.

## Folding and collection in `hot`

One server on three cores, 48 writers, 20 MB, 9 s, taken in turn. The work is turned off by telling the server that its bucket is full.

| | commits a second | the server's µs for each |
| --- | --- | --- |
| off | 3,464, 3,847, 3,985 | 701, 584, 575 |
| on | 3,337, 3,720, 3,796 | 729, 632, 618 |
| on, with a window of 2 s | 3,838, 3,556, 3,962 | 602, 642, 583 |

That is 4% of the rate and 4 to 8% of the processor time. Runs this short have no large merge, and spend the first burst of fresh images.

## Memory

`days` now runs the server in a process of its own, and leaves all maintenance to the background policy. The excess was the server's: with a cache of 134 MB it took 696, and with one of 1 MB it took 637.
We suspected the cache of indexes, and then a leak, since it grew by 12 MB for each simulated day. It was the allocator's reserve, in two ways.

| MB at the peak | before | freed memory given back after 10 ms | idle threads end after 0.1 s | both |
| --- | --- | --- | --- | --- |
| 2 GB, cache of 134 MB, day 32 | 696 | 499 | | |
| 8 MB, cache of 1 MB, day 60 | | 637 | 371 | 287 |

Seventy threads for blocking work took turns, so none was ever idle for 10 s, and each kept a part-used page for each size of block. The short delay costs page faults, so a server uses it only while it is 320 MB beyond its cache.
These runs had no huge pages.

## Sixty days, by the background policy

The small run is `--size 8MB --churn 1 --merge-limit 64KB --cache 1MB --forget-reader`. No reader of the past got a wrong answer. The machine was too busy for 20 GB.

| | 2 GB | 8 MB |
| --- | --- | --- |
| space against the need: mean, worst moment | 1.30, **1.68** | 1.36, 1.86 |
| bytes kept and written for each byte changed | 0.137, 2.64 | 0.093, 1.91 |
| most layers | 68 | 75 |
| the server's memory beyond its cache, MB | 449 | 286 |

**The worst moment misses 1.5.** Merges are now held to an eighth of the history, a base has 32 parts, and collection comes a little sooner. Together those took the peak up to day 35 from 1.51 to 1.39. It stayed there
through day 42, and rose once the days had shortened from a minute to some 12 s. A collection then spans days of writing, as it never would in real time. That is the likely cause, and a run with `--day-seconds 60` would show it.

## Requests

With 256 KiB of inline layers, twenty light databases each made 99 puts and listings an hour, over 30 minutes. Each server's own 2,800 an hour are unchanged.
A backup of 10 idle databases makes 10 puts and 21 listings in its bucket, and so does one of 110. It still reads each one's checkpoint.
