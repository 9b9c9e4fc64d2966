# A frozen machine may end Ceph's guard too soon

**It has never been seen, and no test shows it.**

**Found by** reading the supervisor's README, which says so. That sentence is older than [the fix that names the election in a permit](monitor-that-was-back-keeps-a-permit.md). So `ceph/guard.rs` was read again, for each place where a command to lower the guard can be frozen.

| what is frozen | why the command can't land in a later outage |
| --- | --- |
| the supervisor, before it has its permit | It looks only afterwards, and sees that outage. |
| the supervisor or its `ceph`, with a permit | The permit is stripped, and its sessions are waited for. This one has a test with a real Ceph. |
| a monitor that was in the quorum at any time since the permit was made | Leaving takes an election, so the permit's name no longer excuses it, and it is waited for. |
| a monitor that has been away since before, with no election | It has never been able to accept the permit's key. |

**What is left.** `status` offers `ceph auth rm` for a monitor whose machine "is off and stays so". If that is only frozen, nothing waits for its command any more. Ceph can't make the command conditional, so no rule of ours can take the place of that word.
The README now says just that. The last two rows rest on reading: no monitor has been frozen with a command in hand.
