# A version inside the window was refused while its server was overloaded

**Found by** independent testers of storage and of the promises.

**How it showed.** Opening it gave `SQLITE_CANTOPEN` after 40 ms, whatever the busy timeout (`storage/busy_server_refuses_good_version`, `record/past_is_refused_in_overload`). That fits the refusal in [the last checks of 0.2.0](../last-checks.md).

**Cause.** A connection to the past takes its snapshot as it opens, before the application can give it a busy handler. It used one that never waits.

**Fix.** Such an open waits out an overload as it does an outage, for `PAGEFOLD_TIMEOUT`. So does `restore`.

**Test.** `servers/past_waits_out_overload`. On 0.2.0 it had 95 and 174 refusals. A first form, whose pauses were all alike, never reached the overload.

**Cost.** An open of the past can take as long as that timeout.
