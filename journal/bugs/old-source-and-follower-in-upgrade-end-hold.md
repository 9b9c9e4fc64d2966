# A follower in the middle of an upgrade ends a hold early if its source is of release 0.2.0

Found by the author of [the fix for a newer source](follower-in-upgrade-goes-by-tally.md), by changing its script.

**How it shows.** The follower's cluster was founded on a date 40 days ahead. A later hold of 10 days is taken for ended, and its history is collected after a promotion. By reading, the window is at risk in the same way.

**Cause.** That source sends no count, and without a runtime the copy has none of its own. So it goes by the tally, as release 0.2.0 does.

**Fix.** The time up to which a batch says that the copy is complete stands in for the count. We had feared that it is old while a follower catches up, but only a batch that reaches the head has one.
It is still a little old, so it is used only if the tally is over five minutes ahead. Under right dates nothing changes.

**Test.** `regions/old_source_and_follower_in_upgrade_end_hold`.

**Cost.** Such a follower keeps holds and history for longer, by its tally's lead. A lead of under five minutes is not made up for.
