# A link that was broken one way stopped the pack store

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/one_way_link_hangs_packs`: m0 could not call m1, m1 could call m0, and neither withdrew.

**Cause.** The end that was to withdraw went only by what it could call itself.

**Fix.** A machine also counts what its neighbours say about it, once they have said so for 8 s. Sooner, their word may be from before it started. It counts only if they called the
address that the machine has now, or one that had been given a new address would withdraw until all were restarted.

**Test.** `a_link_that_is_broken_one_way_loses_one_end`.

**Cost.** Such a link is found 8 s later than one that is broken both ways, and only once both ends are upgraded, since a supervisor's view has a new field.
