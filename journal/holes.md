# Large commits that left gigabytes of holes

An outside check saw 487 concurrent inserts take a file of 1.1 GB, with pages of 64 KB, to 9.7 GB. The rest was free pages.
They take no room in the stores, but every export and backup copies them.

## The cause

A concurrent writer is shown a file that is padded at its end, so SQLite numbers its new pages behind the padding. The
owner renumbers those of a small commit. It cannot alter a staged commit, which is any of more than 896 KB: with pages of
64 KB, 15 pages are enough. The client moved a staged commit's pages, but only into holes, and only into those beyond as many
as the padding, which it left to other writers. So the first such commit left the padding behind it as holes, and the second
left it again. The padding was limited to 65,792 pages, whatever their size. Twice that, at 64 KB, is 8.6 GB, which is just
what the file had gained.

`--turn-lease 0` seemed to be the cause, and was not: the default lease does the same.

## The fix

- The client asks for the newest version, and counts the pages past its true end as vacant, like its holes. It leaves the
  lowest 16 MB of these to the commits that are made while it stages, and takes the next. It skips any that had content in
  its own snapshot, since the owner works out a staged commit's checksum against that version. This costs up to two more
  round trips for each staged commit. If others take one of the pages after all, validation finds a conflict, as before.
- The padding is limited to 256 MB, and the holes that new tables' roots may leave to 1 GB. Both limits were in pages, and
  are the same as before for pages of 4 KB.

The second alone would still have allowed 512 MB of holes in a file of any size. It is what helps an older extension.

Eight threads each made 25 inserts, of 1 MB of random bytes or 2 MB of zeros, on pages of 64 KB. That fills 288 MB. Each
figure is from one run.

| | holes before | holes after | attempts lost before | after |
| --- | --- | --- | --- | --- |
| `--turn-lease 0` | 2,526 MB | 9 MB | 660 | 662 |
| the default lease | 4,036 MB | 16 MB | 199 | 220 |

A table's root still cannot move. One that is made in a padded view leaves the padding as holes, which later commits fill.
