# A waiting commit used loose ids after they had been made exact

**Found by** outside readers of 0f4ad6b, who suspected it from the code. The developers confirmed it.

**How it showed.** By reading. A commit that waited behind a lock while `pagefold set … ids exact` ran was saved afterwards.

**Cause.** The setting was checked once, when the commit arrived.

**Fix.** It is checked again as the commit enters the sequencer, and a change of a setting turns away the waiting commits that counted on it. Two more
faults were found in the same reading. A commit that changes nothing now weighs 1 KB in a write to the log, so that thousands can't
overfill one. And a panic in one request no longer ends a reactor's admission queue.

**Test.** `a_commit_that_waits_cannot_use_loose_ids_once_they_have_been_made_exact`, `commits_that_change_nothing_cannot_overfill_a_write_to_the_log` and
`a_panic_does_not_end_the_admission_queue`.

**Cost.** None.
