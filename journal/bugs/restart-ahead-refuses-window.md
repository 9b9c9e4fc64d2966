# A restart with a date that was ahead refused part of the window

**Found by** reading the code.

**How it showed.** Up to five minutes of the oldest part were refused as expired.

**Cause.** The step passed for downtime.

**Fix.** Within one boot it is [measured](../doubtful-times.md#one-rule-for-every-step), and the window leaves it out. Across a reboot it still looks like downtime.

**Tests.** `a_restart_with_a_date_that_is_ahead_refuses_nothing_as_expired`.

**Cost.** After a right step forward, a lone server opens up to five minutes more than the window.
