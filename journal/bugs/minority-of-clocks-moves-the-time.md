# A minority of wrong clocks deleted history and misdated commits

**Found by** an independent check of recorded requests under clock faults, and then by scripts that narrowed it down.

**How it showed.** Two of five machines were 40 and 365 days ahead, and both were overruled. Yet the owner collected all of a history that was a minute old.
With errors of minutes its commits were dated ahead, and `at=` lacked acknowledged commits for good. Three machines did the same when one's date
went wrong just after another's was put right.

**Cause.** There were three.

1. The time that has certainly come was the earlier of the server's own wall clock and the *latest* of the others. So any two clocks could move it.
2. It, collection's time and the watermarks were capped by the raw wall clock, even while that was overruled. A watermark then spent the wrong time, which dragged the commits along.
3. Reports are made at different moments, and were compared as if they were of one. So a clock that had been put right still sided with the next wrong one.

**Fix.** A time is certain once more than half of the clocks have reached it. Every count is capped by the date as well as the wall clock.
Once any clock has stepped, an older report adds nothing to the certain time, and counts for the standing date if it is over a minute from that.
For the certain time, a report is older unless the one *before* it was stored after the step, since a report may be held up after it is dated.
An emptied manifest, and the age of the last commit when a lock is reclaimed during an upgrade, now go by the date too.

To skip every comparison after a step was the first idea, but one clock that keeps stepping would then keep all others from being overruled.
Reports that are under a minute off are compared as before. Those overrule only after some seconds, and to hold them back would overrule a step that all machines take.

**Test.** `clocks/overruled_clocks_delete_history`, `clocks/overruled_clocks_drag_commits`, `clocks/overruled_clocks_end_hold_and_drop`,
`clocks/wrong_clocks_in_turn_delete_history`,
`an_overruled_clock_that_another_is_ahead_of_neither_eats_the_window_nor_drags_commits`, and the tests in `members/heard.rs`.

**Cost.** When all machines step by over a minute, commits follow one or two heartbeats later than they did, and collection up to 20 s later.
While half of the clocks are behind, drops and holds wait for them.

**Left as it is.** The raw wall clock still dates what only `status` shows, and tombstones. Where only two machines are heard, those two are the majority.
