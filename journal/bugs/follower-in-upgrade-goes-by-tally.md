# A follower in the middle of an upgrade ended holds, windows and drops early

**Found by** an independent tester, in the fix that gave [each database a count](../a-count-for-each-database.md).

**How it showed.** The follower's cluster was founded on a date 40 days ahead, and its upgrade was not complete.

| script | what happened |
| --- | --- |
| `clocks/follower_in_upgrade_ends_later_hold` | A hold of 10 days that came later was taken for ended, and its history collected. |
| `load/follower_in_upgrade_collects_by_old_date` | With the date right again, the window was collected after a promotion. |
| `clocks/follower_in_upgrade_erases_dropped_copy` | A copy was erased seconds after its source had dropped it. |

**Cause.** Until the upgrade is complete there is no runtime, so the source's count was ignored and the copy went by its cluster's tally.

**Fix.** Each batch now does what an adoption does in that time, with fields that release 0.2.0 also keeps. If the tally is over 2 s ahead of the source's count, the commits are noted as dated too early by as much, and a running hold
is lengthened by as much. A drop that seems over 2 s old by the tally gets a whole window.

**Test.** The three scripts.

**Cost.** Such a follower keeps history, holds and drops for longer, by up to its tally's lead. A source of release 0.2.0 sends no count, and [has a stand-in](old-source-and-follower-in-upgrade-end-hold.md).
