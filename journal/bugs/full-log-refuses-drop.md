# A scope that had filled its part of the log could not drop a database

**Found by** a reading of the change that set that limit.

**Cause.** A drop is logged like any other action, and so was refused like any other.

**Fix.** Drops have 16 MiB more. With no limit, a tenant could fill the log by creating and dropping.

**Test.** `a_scope_that_has_filled_its_part_of_the_log_can_still_drop`.
