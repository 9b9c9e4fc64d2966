# After a recovery, `undrop` went by wrong dates of drops

**Found by** an independent test of replicas.

**How it showed.** It brought back the earlier of a name's two drops, which a wrong clock had dated later.

**Cause.** The order of drops was only in the commit store.

**Fix.** A drop is dated after every earlier one of its name, as a commit is after the last. The first fix asked for `--id` whenever the order was
lost. That refused under right clocks too, and six fault tests failed. Two drops that earlier releases made still have only their clocks' dates.

**Tests.** `replicas/undrop_after_recovery_takes_earlier_drop`.

**Cost.** A drop takes two more reads and a write, and one key stays for each name that has been dropped.
