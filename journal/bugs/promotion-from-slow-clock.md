# A promoted follower answered by its source's slow clock

**Found by** an independent test of the fixes to clocks.

**How it showed.** A source's date stepped back by 8 s. After a promotion, `at=` showed commits that were made up to 8 s after its time.

**Cause.** The commits after a step back came into doubt only at the source's next reboot or move. A promotion is neither.

**Fix.** Every batch carries that doubt, up to the newest commit. To send it only with a fenced source's last batch, as first proposed, would have left the same answer after `promote --source-is-down`.

**Test.** `clocks/promotion_from_slow_clock_shows_later_commits` and `clocks/lost_source_with_slow_clock_shows_later_commits`.

**Cost.** While a source's date is back by an unexplained step of over 5 s, even a right one, its follower refuses the times since, for good. It stores a manifest every 5 s for each database that is written.
