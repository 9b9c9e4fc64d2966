# A crash forgot that commits were dated by a clock that is behind

**How it showed.** In a seeded test of the history crate that mixed one wrong clock, outages, crashes and `gc`, 14 of 6,508 seeds collected a version inside its window. None of 9,746 did once such commits were folded
at once, and the believed time was refreshed before each commit. Not each of the 14 was traced, and it has not been shown with real processes.

**Found by** a seeded test of the history crate.

**Cause.** An owner that dates a commit earlier than the time may be notes by how much, and the window is then longer by that. The note was saved only by a fold.
An owner that died before that left the commit in the log, and no note. The same held for a commit with the true date after `gc` had vouched for a fast clock.

**Fix.** The note goes into the log, in the same value as the commits, until the manifest has it. A new owner goes by both. So such commits are no longer folded at once.
To take every commit in the log as made at the takeover was rejected: it would keep more history after every crash, and a new owner whose clock is ahead would stop collection.

**Test.** `nor_does_it_if_its_owner_dies_before_the_fold` and `nor_if_the_next_owners_die_too_and_the_window_still_ends_on_time`, in `crates/history/tests/promises/time.rs`.

**Cost.** Up to 21 bytes after a log write's records, only while a clock is in doubt. Earlier releases ignore them.
