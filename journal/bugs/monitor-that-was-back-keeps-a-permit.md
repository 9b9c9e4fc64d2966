# A monitor that had been back for a moment was not waited for

**Found by** a review of Ceph's guard, which [left it resting on timers](../guard-suspicions.md). It has never been seen to happen.

**Cause.** A permit named the monitor that was away as it was made, and that one was never asked for its sessions. But it could have joined, taken the command and frozen, to pass it on in a later outage.

**Fix.** The permit names the election too. After any later one, every absent monitor is waited for.

**Test.** `a_monitor_that_may_have_been_back_since_a_permit_was_made_is_waited_for` tests only the rule. No monitor was frozen with a command in hand.

**Cost.** With one monitor gone, an election between the other two in the seconds that a permit lasts makes the next OSD that needs the guard wait for an operator's `ceph auth rm`. `status` gives the command.
