# After a recovery, `undrop` went by the dates of drops

**Found by** an independent test of replicas.

**How it showed.** It brought back the earlier of a name's two drops, which a wrong clock had dated later.

**Cause.** The order of drops is only in the commit store.

**Fix.** If any drop of the name lacks its place in that order, `undrop` asks for `--id`.

**Tests.** `replicas/undrop_after_recovery_takes_earlier_drop`.

**Cost.** It asks under right clocks too.
