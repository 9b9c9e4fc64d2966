# An owner whose date had stepped ahead died before it was overruled

**Found by** an independent test of the fixes to clocks.

**How it showed.** The owner stepped 10 s ahead and committed for 5 s, and all machines lost power for 20 s. `at=` then lacked acknowledged commits, for good.

**Cause.** A measured step ahead had only the skipped times in doubt. Its commits are dated after those, and came into doubt only with the step back, which no owner saw.

**Fix.** While the step is disputed, it logs how far its commits reach. A verdict ends that. If another steady clock takes over first, those times join the step's doubt.
To put them in doubt at once would have refused them whenever all machines take one step.

**Test.** `load/fast_owner_dies_before_verdict`.

**Cost.** After a step that all machines take, a database that moves before it has logged the verdict refuses the few seconds of the dispute.

**Left as it is.** A follower gets that doubt only once the source's next owner has it.
