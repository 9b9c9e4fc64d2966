# A rehearsal failed another tenant's purge

**Found by** an independent tester.

**How it showed.** A rehearsal of over 30 s failed `gc --purge --daily` of every tenant that was forked from the same template. 0.2.0 succeeded.

**Cause.** The purge waited for the working copies of all relatives.

**Fix.** It waits only for those that its token covers, or that use packs which a database in its scope wrote. With a token for both tenants it still waits, since it then purges both.

**Test.** `rehearsal_fails_other_tenants_purge`, in `erasure`.

**Cost.** A purge lists the forks of its own homes once more.
