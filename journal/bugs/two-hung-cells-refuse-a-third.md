# Two cells whose pack stores hang can have a healthy cell's commits refused

**Found by** the work on [the fix for one cell](hung-cell-stops-all-folds.md), which left this case open.

**How it showed.** One server had databases of three cells. The pack stores of two hung, and their writers went on until they were refused. A database of the third was then refused too.

**Cause.** What can't be folded stays in the server's memory. A database is charged for that of all cells but the fullest of the others.

**Fix.** None. To leave out every other cell would leave a server's memory without a bound. To divide the allowance among the cells would shrink it for each as a cluster grows. That was not tried.

**Test.** `load/two_hung_cells_refuse_a_third`, which is expected to fail.

**Cost.** None.
