# A funnel hid that etcd had been put back from a copy

**Found by** an independent tester of [the change that gave a slow store less work](../a-slow-store-gets-less.md), which brought it in. No release had it.

**How it showed.** With eight servers, a paused standby woke after etcd had been put back, took a database over, and answered a read without a confirmed commit. The copy had come to the same term, and its index had caught up.

**Cause.** The vigil's connections ended at funnels, which outlast the members. It was content with the same term and no lower index, though the funnel named another start of the process.

**Fix.** A connection to a funnel stands only while that names the process which it named first. If it can name none, the vigil connects to the member itself.

**Tests.** `load/funnel_hides_etcd_put_back`, and the last step of `an_election_costs_a_member_no_page_of_metrics_and_a_restart_is_still_a_break`.

**Cost.** None in calls, since each answer of a funnel already names the process.
