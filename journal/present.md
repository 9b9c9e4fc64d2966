# A local file of the present

## The problem

Fresh images are rationed to 1 MB a second, and the busiest database changes 24 MB of pages in that time. So its layers stay open, and a page that memory lacks takes a read in each one that has changed it.
At 11 GB, after a million commits, a transaction of `peak` took 4.7 reads of packs and 3.6 times the server's time that it takes at 107 MB. Both rose with the history.

## The design

[Caches](caches.md) rejected a cache of pages, because each would have to be shown to be live. The first plan here was to write a page as it leaves memory, and to strike it out as a commit changes it.
That puts a step into every append, and a follower, which often has only the delta, would lose each page that changes.

Instead the file is a checkpoint. Its table is good through one commit, and a reader lays the memtable's later deltas over what it finds. One task moves the table forward four times a second.
So no commit touches it, an owner and a follower use it alike, and a page that changes often is written once in each move.

- **It is checked.** The table has each page's hash, in memory: 16 bytes a page. A hash in the slot would not catch a write that the disk has lost, and would make each slot straddle two blocks.
- **It survives a restart on proof.** The table is saved each minute and at a stop, with its commit: version, time, id and the whole database's checksum. A history must have that very commit,
  and the pages that it says have changed since are struck out. Nothing needs an fsync.
- **A purge deletes it,** wherever it reaches the disk cache. A slot that is struck out is punched. Beside packs in a folder there is no disk cache on record, so the file has no name, and does not outlast its process.
- **It is for those who need it.** A database gets one after 64 misses, if memory is full or too small for it. It is filled in spare time once the misses have cost about a quarter of what filling does.

## The figures

`peak` at 1,500 a second from 200 processes, with 1 ms on the link and for each read of a pack. The model is 1.1 GB with a cache of 110 MB, after 400,000 commits. One run each, on a shared machine with a load of 100 to 150 on 32 cores,
and the disk was memory. So trust the reads, and the server's time only as a ratio. At 107 MB, which fits in memory, that was 455 µs.

| the model | reads for each transaction | server, µs | of that at 107 MB | kept up |
| --- | --- | --- | --- | --- |
| before | 8.1 of packs | 1,740 | 3.8 | no: 710 a second |
| more images: every layer closed | 2.2 of packs | 1,053 | 2.3 | no: 580 a second |
| **the present** | 1.9 of the file, 0.006 of packs | 843 | 1.9 | yes |
| the same after a restart | 1.9, and none of packs | 829 | 1.8 | yes |

The images' row is that design at its best. The ration was not raised: `gc` closed every layer, and the file was turned off. That took 45 s of the server's CPU and wrote 1.5 GB. To stay so at the busiest database's
rate would write 13 MB a second, which merges copy again and the history keeps, and each read would still wait for the pack store and decompress a block. The file costs a local disk as large as the database,
and a write of each page that changes, which is 2 TB a day if that database never leaves its peak. Fresh images stay as they were, for the past and for a server that has no file yet.

At 11 GB, with a cache of 1 GiB and after 830,000 commits:

| | reads for each transaction | server, µs | of that at 107 MB | kept up |
| --- | --- | --- | --- | --- |
| before | 5.7 of packs | 1,585 | 3.5 | no: 580 a second |
| the present, 86% filled by an export, after a restart | 2.0 of the file, 0.08 of packs | 1,036 | 2.3 | yes |

The second row includes a rewrite of layers that ran beside it at 12 MB a second, and an earlier one had closed the aged layers. The run was not repeated without that.

## Waking fewer threads

In a profile of the model, futexes took 15% of the server's time, and the reads themselves 1%. Each page that was not in the kernel's memory went to a thread of its own. Now one thread takes up to 128, and tells the disk of all before it waits for one.
To read on the request's own thread would spare the rest, but a disk that hung would then stop every database of that thread. It was not built.

These are the server's µs for each transaction, in three windows of 10 s. The columns of a row ran at the same time, at a load of 120 to 170, and none read a pack.

| | 75bab9c5 | now | at 107 MB, now | ratio of the means |
| --- | --- | --- | --- | --- |
| the model after 100,000 commits, every read on a thread | 523; 493; 564 | 470; 489; 540 | 332; 308; 351 | 1.5 |
| the same again | 642; 551; 523 | 609; 499; 541 | 315; 317; 333 | 1.7 |
| 9.1 GB after 220,000 commits, the file in the kernel's memory | | 451; 457; 447 | 457; 421; 359 | 1.1 |

The gain of 4 to 5% is within the noise, and other changes to the server share it. The last row is the best case, since no read left its thread, and its small database had a noisy run. It read the file 2.1 times for each transaction.

**At 11 GB, after 996,557 commits, the ratio is 2.2 to 2.4, and misses its 2.0.** These are single runs at 1,500 a second, without LTO, on 32 cores that ran only this measurement. The large ones ran side by side, after a warm-up of 100 s, with the packs in memory.
The small ones ran earlier, beside the large file's generator, and cost more than those above.

| | µs in three windows | the small database's | ratio of the means | reads of packs for each transaction | p99 of reads; writes, ms |
| --- | --- | --- | --- | --- | --- |
| 75bab9c5, the file in `tmpfs` | 1,583; 1,471; 1,463 | 615; 497; 783 | 2.4 | 1.24 | 13; 26 |
| bef11111, the file in `tmpfs` | 1,481; 1,411; 1,303 | 521; 492; 727 | 2.4 | 1.10 | 12; 26 |
| bef11111, the file on a disk | 1,319; 1,251; 1,183 | the same | 2.2 | 1.00 | 11; 23 |

Unlike the runs above, these still read packs, and their cost fell from window to window. Whether a longer warm-up would reach 2.0 was not tried.

## Attempts to break it

A script ran random steps against a local SQLite, on 25 to 30 MB with 2 MB of memory: small and staged updates, `VACUUM` with a new page size, `kill -9`, files put back from an earlier run, flipped bytes
and cut files, `restore`, `fork`, `gc` and purges. After each it read the head and one past version from a new process. It found no wrong page, on one server or on three with two relays and moves, nor did a client of release 0.1.0 that stayed open. Reading found two ways in which rows outlived their erasure:

- A server that started on a nearly full disk took its cache for one that is off. It then never looked at the last run's files, so they stayed for good, and a purge succeeded beside them. The option now decides, and not the room (`full_disk_hides_present_from_purge`).
- `drop --forever` only closed the file, which stayed for five minutes of the server's running. The server that carries out the drop now deletes its own (`drop_leaves_present`). A relay's still stays that long.

## What is left

- Filling is slow on a machine that has no time to spare, which is when it is needed. With a load of over 100 and an owner that had fallen behind, 11 GB filled at under 4 MB a second. Only reads give a database a file, so a standby that has served none takes over without one.
- A disk that must really seek was not measured. On this one every read went to a thread of its own, since `tmpfs` refuses reads that must not wait.

## Writing only what is earned

In a cell of real machines the busiest database had 200 MB and a cache of 1 GiB. It had a file all the same, on its owner and on each of twelve relays, since other databases had once filled their caches.
Each of those servers wrote every page that changed, for 1,400 commits a second, and read from its file between 0 and 30 pages a second.

Now each page that memory lacks earns 16 writes, which is about what a read of the packs costs. A keeper that has earned too few strikes the changed pages out instead, and fills nothing in. Those that are missed later come back by themselves.
To give such a file up would have lost its cold pages, which are the ones that are read, and 64 misses would have started another.
