# Retried opens kept a restarted server down

**Found by** an independent tester, with `limits/opens_keep_restarted_server_down`.

**How it showed.** After a restart of 3 s, a server with 1,000 databases served a tenth of its load for minutes, while its etcd was nearly idle.

**Cause.** Each try read the name again, unpaced, in the one line of 16 places that takeovers needed too.

**Fix.** A name is remembered as soon as it is read, its read is paced, and [lookups have a line of their own](../a-slow-store-gets-less.md).

**Tests.** `an_open_that_is_tried_again_does_not_read_the_name_again`, `lookups_leave_places_for_other_reads`.

**Cost.** A server has 8 lookups under way in a group where it had up to 16, and 48 other reads.
