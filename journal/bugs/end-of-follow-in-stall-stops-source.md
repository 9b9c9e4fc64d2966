# The end of `follow` in a stall stops the source

**Found by** an independent test of the fixes to the second region. [An earlier fix](stall-passes-for-end-of-follow.md) had made it.

**How it showed.** A lone source was paused for 8.5 s, and `follow` was killed meanwhile. The source then took no writes until an operator gave their word.

**Cause,** by reading. `follow` has several connections by then. The end of a fresh one is ignored while the first is open, and the end of the first as too old.

**Attempts.** One had the tether remember a fresh connection's end until the next sign of life, so that both orders gave the same answer.
A unit test of the two orders then passed, and so did the scripts of two writers. But in its one run, on a heavily loaded machine, the script still found all four sources stopped.
Either there is a second cause, or the load stretched the pause to the 10 s after which a source is right to stop. The change was taken out, since a mistake here gives two writers, and this bug only a safe stop.

Now that [only a farewell](../two-histories.md#a-closed-connection-proves-nothing) ends `follow`, the order no longer matters. The script still showed it, since the last sign was too old for a farewell to count: `follow` might have attested meanwhile.

**Fix.** A [term](../terms.md) is either given up or ended, never both. So its farewell counts whenever it comes. That costs nothing.

**Test.** `regions/follow_ends_in_stall_and_stops_source`.
