# Two cells whose pack stores hang can have a healthy cell's commits refused

**Found by** the work on [the fix for one cell](hung-cell-stops-all-folds.md), which left this case open.

**How it showed.** One server had databases of three cells. The pack stores of two hung, and their writers went on until they were refused. A database of the third was then refused too.

**Cause.** What can't be folded stays in the server's memory. A database is charged for that of all cells but the fullest of the others.

**Fix.** Each cell also has an equal part of the allowance to itself, whatever the others hold. That part is a floor and not a limit, so a cell can still use all while the others use none.
To leave out every other cell would have left a server's memory without a bound.

**Test.** `load/two_hung_cells_refuse_a_third`.

**Cost.** With several cells down, the log can take three times its allowance, where it took twice.
