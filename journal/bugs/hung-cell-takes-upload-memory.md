# Large commits to a hung cell shut out the tenant's large commits in a healthy one

**Found by** an independent tester of the servers' fixes, on 2ab280aa.

**How it showed.** 30 writers kept trying to commit 20 MB in a cell whose pack store hung. Six of nine commits of 2 MB in a healthy cell were busy. bcdbedd saved them all, slowly.

**Cause.** An upload keeps its memory and its [place](large-commits-undo-each-other.md) while it waits for the pack store, and both were the tenant's for all cells. The healthy commit
had to win the one new place of each second.

**Fix.** Each group of databases has places of its own. In that case none of 68 commits now fails.

That left the memory shared. If the hung uploads filled it to the brim, as 30 of 14 MB do, 3 of 22 healthy commits found no room. Now, in a cluster of several cells, the uploads to one may
hold no more than they leave free. Letting an upload's first megabytes in regardless was rejected, since every large one that is put off would send them again and again.

**Test.** `uploads_that_hang_in_one_group_take_no_place_of_anothers`, and `load/hung_cell_takes_upload_memory` in tests/scenarios.

**Cost.** After a shortage each group tries one more upload in each second, so a few more are sent in vain. With several cells, a tenant whose work is all in one has about half as many large
commits under way at once.
