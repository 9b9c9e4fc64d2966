# `recover` took a firewall's refusal for proof that the old cluster had stopped

**Found by** an independent test of the operator's tools.

**How it showed.** The old cluster had lost its mount, and a firewall rejected the call. `recover` needed no `--yes`, and both clusters acknowledged commits.

**Cause.** A refused connection counted as a server that is gone. So did a call that could not be made at all, as while a cell is down, with a warning.

**Fix.** A refusal counts only under the same boot and network namespace as the old server's, where the kernel can be asked: nobody has the abstract socket that each run now holds, and nothing listens at the address. Anything else needs the operator's word, and so does a call that could not be made.

**Test.** `tests/scenarios/backups/recovery_takes_firewall_for_death`.

**Cost.** A script that recovers on other machines than the old cluster's, or while a cell is down, must give `--yes`.
