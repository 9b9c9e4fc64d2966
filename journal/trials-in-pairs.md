# Large databases and the gateway, tried in pairs

Most bugs of 0.1.0 lay where two features met. So someone who wrote none of this read the code, and then ran random sweeps with real processes, on a busy machine. Most were of d4e1351d, and a few of the gateway's and the scout's had the gateway's changes. The sweeps are not checked in.

**One wrong answer was found, by reading:** the gateway called an outcome unknown [while its SQL could still commit](gateway.md#wrong-at-first). It is fixed. No sweep found a loss, a wrong answer or a leak.

## What held

| pair | how it was tried | how much |
| --- | --- | --- |
| staged deltas, with forks, `restore`, purges, backups, recovery, mended packs and a follower that is then promoted | Random steps on 20 MB with 2 MB of memory, on one server or on three with two relays. After each, a new process read the head and a past version. All rows had to equal a local SQLite's, and pass `integrity_check`. | 12 runs of 3 to 7 minutes: 326 large updates, 54 backups, 46 checks of a follower, 34 forks and 2,399 whole reads |
| the same, with 0.1.0 | It wrote the data, and was replaced one server at a time. It was then the follower, and by lot made the backup or recovered it. | three of those runs |
| the local file of current pages, with bad disks | At restarts in those runs, its pages, its table or both were put back from earlier, swapped with another database's, flipped or cut. Names were dropped and made again. | 103 restarts, up to 70 with such harm, and 7 million pages read from the files |
| that file, with erasure | Three servers each had the rows in their files. A purge followed a move, a fork, a parent's drop, or a stopped, killed or paused server. | The files were clean after each purge that succeeded, and after `drop --forever`. With a server away the purge failed, and worked once it was back. |
| fuller pages, with online indexes, `DROP INDEX`, open cursors and kills | Four writers, one or two who built and dropped indexes, and a slow reader. Every result was replayed in the order of versions, and 13 versions of each run passed `integrity_check`. | 3 runs: 4,691 commits, 222 changes of an index, 1,591 cursors |
| the scout, with odd queries | Outer joins, windows, recursion, row values, overflows, collations, triggers and an application's function, from a cold cache beside two writers. Each result was compared with a local SQLite's at that version. | 1,929 statements, 300 of them in UTF-16, which prefetched 1.2 million pages |
| the gateway, with faults | Nine forms of a write from two tenants, while the gateway and two servers were killed or paused, etcd was paused, and databases moved. After an unknown outcome the caller looked, and that had to stay true. | 3 runs: 12,838 saved and 626 not, 119 left in doubt by no answer, and 11 told that the outcome was unknown |
| the gateway, between tenants | Another's, a damaged or no token, also for the past and as a template. A name was dropped and made again behind the gateway's back, 25 times. | 1,459 refusals of 1,459, and no row of an earlier database |

A stream that has the past open goes on reading what it has cached after its database is dropped, with the token that opened it.

One query with an `IN` list took 24 s with a cache of 2 MB, and 0.4 s on a local file. Its answer was right, and the cause was not looked for.

## Stored data

The five folders in `tests/tests/upgrade` have the record formats of their releases: none for 918622f, and 2 to 5 for 9bf803e, 23cab19, 5645dc8 and aebd363. The first four releases were not built again to compare.
Every version in each folder opened with its rows, by number and by time. So it did after large updates, from a recovered backup and on a follower.
The folders have about a megabyte each, and come from a lone server. None has etcd or Ceph, which only the upgrade from 0.1.0 covers.

## Wrong turns

- Many of the first runs' large updates still fitted in the log. The packs' growth showed that, and the last runs changed 36 bytes of each row.
- One run stopped as `max(id)` gave NULL beside a large commit. The sweep had restored the version in which that table was still empty.

## Not tried

TLS, Ceph and S3, a disk that hangs or fills, files of gigabytes, the scout on a SQLite other than Debian's, and several members of etcd.
