# TypeORM transactions that began together took time by the square of their number

**Found by** an independent test of the packages.

**How it showed.** 6,000 took 16.4 s of processor time, and 2.0 s in batches.

**Cause.** Each step asked every waiter whether it might go, and each waiter had a timer.

**Fix.** Those that were called from the same transaction wait for the same thing, so only the first is asked. The line has one timer, which still asks all. They now take 1.8 s.

**Test.** `packages/typeorm_line_takes_quadratic_time`.

**Cost.** None.
