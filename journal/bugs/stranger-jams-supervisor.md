# Idle strangers cut a supervisor off

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/stranger_jams_supervisor`: with 512 silent connections held, crashed members never started again.

**Cause.** Callers that had shown no MAC shared one limit with supervisors, and the newest was dropped.

**Fix.** Callers that have not yet asked, and those without a MAC, have limits of their own, at which the oldest makes way. The console and the metrics port likewise keep
256 connections, and close the one that has been idle longest.

**Test.** `idle_strangers_do_not_keep_a_supervisor_from_answering`, `an_idle_stranger_makes_way_before_a_visitor_that_is_being_served`.

**Cost.** A stranger who keeps making hundreds of connections can still cut short a slow page of the console, or a `status`.
