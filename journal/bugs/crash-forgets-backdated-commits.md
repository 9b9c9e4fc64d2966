# A crash forgets that commits were dated by a clock that is behind

**Found by** a seeded test of the history crate.

**Open.**

**How it showed.** In a seeded test of the history crate that mixed one wrong clock, outages, crashes and `gc`, 14 of 6,508 seeds collected a version inside its window. None of 9,746 did once such commits were folded
at once, and the believed time was refreshed before each commit. Not each of the 14 was traced, and it has not been shown with real processes.

**Cause.** An owner that dates a commit earlier than the time may be notes by how much, and the window is then longer by that. The note is saved only by the fold that follows at once (`has_unsaved_backdating`).
An owner that dies before that leaves the commit in the log, and no note. The same holds for a commit with the true date after `gc` has vouched for a fast clock.

**Fix.** None has been tried. A new owner could take every commit in the log to have been made as late as its own time. That fails safe, but keeps more history after every crash, by the age of those commits.

**Test.** `known_bug_a_crash_before_the_fold_forgets_that_the_clock_was_behind`, which is expected to fail. With a fold before the crash it is `a_clock_that_has_been_behind_does_not_eat_the_window`.

**Cost.** None so far.
