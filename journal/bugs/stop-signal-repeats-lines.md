# A stopped feed repeated its lines

**Found by** an independent test of the tools for tenants.

**How it showed.** After SIGTERM with a slow consumer, the feed exited with 0 in the middle of a line, and the next run printed hundreds of commits again.

**Cause.** The cursor moved only after a whole answer, of up to 1,000 lines, and the end waited 2 s for that.

**Fix.** The cursor moves after each line, and no line is begun until the pipe has room for it. One that has begun is waited for, and if it is cut short the
command fails.

**Test.** `nothing_comes_twice_or_cut_short_after_a_signal_while_the_consumer_is_slow`.

**Cost.** A few system calls for each line, and half of the pipe. Not measured.
