# Six finds that there was no time for

**Found by** independent tests of the packages, of the operator's tools, and of the fixes to regions and clocks. No fix was tried. Each script is expected to fail.

| script | cause | proposed cure |
| --- | --- | --- |
| `clocks/promotion_from_slow_clock_shows_later_commits` | An open step of the date becomes a doubt only at a reboot or a move. | Have a fenced source's last batch carry it. |
| `backups/recovery_leaves_second_group_behind_stamp` | New with cfe48df1. `confirm_move` acts only if the home of the server that was asked is refused. | Stamp every group there. |
| `clocks/corrected_clock_costs_whole_boot` | New with f11792b4. The doubt does not keep the step's size. | Refuse only times that are that close to a commit. |
| `regions/old_follow_fails_promotion` | New with 37b19394. The earlier `follow` abandons the copy that `promote` makes afresh. | Try that copy again. |
| `regions/write_at_fence_is_io_error` | Any refusal during a read becomes an I/O error. | Refuse at the commit. |
| `programs/lost_lock_commits_after_another` | Only `BEGIN EXCLUSIVE` insists on its lock. | Insist for `locked` too, unless it has given way. [Since done](holder-is-not-told-of-lost-lock.md). |

The three commits stay, since each ended a loss or a wrong answer, and these are refusals.

## Later

The first three have been fixed: [the promotion](promotion-from-slow-clock.md), [the stamp](recovery-leaves-second-group-behind.md) and [the corrected clock](corrected-clock-costs-whole-boot.md).
So has [the write at a fence](write-at-fence-is-io-error.md).

`old_follow_fails_promotion` is left, and its cure was not built. The earlier `follow` abandons every half-made copy at each census, 0.4 s apart, so another try would win only for a copy that takes less than that.
The promotion is refused and loses nothing.
