# A paused `promote` missed that its fence had been lifted

**Found by** an independent test of the operator's commands.

**How it showed.** It said "with every commit. The source is fenced", and both regions took writes.

**Cause.** Lifting the fence and promoting were writes to two clusters, and neither excluded the other.

**Fix.** After the last commits, `promote` *seals* the fence in the source, if that still has the same serial. Only forgetting the follower lifts a sealed fence. One more look at the source would only have narrowed the race.
The command says that the source is fenced only if that has said so after the promotion. It then copies the log of actions with no limit of its own, fails if it can't after a whole promotion, and tries again when it is run again.

**Test.** `a_fence_is_either_lifted_or_counted_on_by_a_promotion`.

**Cost.** Three more round trips to the source.
