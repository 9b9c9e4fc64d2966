# One of two machines steps far back, and takes a database over (open)

**Found by** an independent test of the fixes to clocks.

**How it showed.** One of two servers' dates stepped back by 5 minutes, and a database failed over to it. `at=` then showed a commit before it was made, for good.

**Cause.** `may_be` drops the other machine's word if it is over 90 s ahead. Three machines would overrule such a clock at once, but two never do.

**Not fixed.** The proposal was to lift that limit while there is no majority. But two clocks that were both far ahead, and are put right one by one, look the same.
One commit in between would then refuse all times up to the wrong date, which may be years away, for good. That was judged from the code, and no fix was built.
A doubt that ends at the next owner's date might do.

**Test.** `clocks/slow_clock_of_two_shows_later_commit`, which is expected to fail.
