# A clock that had been behind made collection delete young versions

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/slow_clock_eats_the_window`: a version was collected seconds after it had been replaced.

**Cause.** A commit was dated by the slow clock, and collection held that date against the true time.

**Fix.** The trusted clock also says how late it *may* be: by the time that it has counted, the stored tally, or other machines.
An owner that dates a commit earlier than that notes the difference in the manifest, as `backdated`, and the window reaches back
further by as much until those commits have expired by either account, or an owner has counted a whole window since. Dating
commits by the count was rejected. A clock that goes back may have been put right, and every later commit would then be ahead for
good. Only where two other machines agree against a clock does it stop dating commits, and judging which servers are silent. A
server that starts with a date which no other machine's report bears out first waits 4.5 s for their next ones.

**Test.** `a_clock_that_has_been_behind_does_not_eat_the_window`, `a_clock_that_was_once_ahead_does_not_stop_collection` and
`two_machines_overrule_a_third_and_one_does_not`.

**Cost.** A field in the manifest's extras, which earlier releases ignore. History is kept longer by as much as a clock has gone
back, or, of just two machines, by as much as the other's was ahead. Each commit reads the clocks a few more times. Not measured.
