# What owners remember of their last commits was charged to nobody

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Ten tiny commits to each of 200 empty databases, and a pin on each, made a server keep 121 MB, and their tenant was charged nothing. With the
10,000 databases that a write token may make, that is 6 GB. The ids that `Resolve` bars could take another 280 KB for each, and were never given back.

**Cause.** The validator's recent pages, the change feed and the barred ids were bounded only for each database. A commit that cuts empty pages off a file names
16,000 of them in a few bytes.

**Fix.** Every second a server adds them up for each tenant, which may have no more of 1 GB than it leaves free. Beyond that each of its owners forgets its oldest
quarter, so the busiest keep the most, and nobody is refused. An owner with thousands of barred ids stops instead, since the next epoch bars them all.

**Test.** `a_tenants_owners_remember_no_more_than_its_share_and_its_neighbours_forget_nothing` and `an_owner_that_has_barred_many_ids_stops_if_its_tenant_has_too_much`.

**Cost.** A tenant with more than 512 MB of them on one server gets fewer patches for its caches, and a transaction that stays open across a fold is sooner too old
to be checked. Not measured.
