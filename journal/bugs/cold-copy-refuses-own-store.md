# A cold copy from before the marks refused its own pack store

**Found by** an independent tester of the marks in the pack store, on 2c59ea92.

**How it showed.** A copy of the commit store from before the upgrade was put back. Its only database had since been purged, and `recover` failed.

**Cause.** The copy had no mark, and the server found none of the packs that it named.

**Fix.** Such a database's tombstone counts as its packs do. Any other checkpoint does not, since an earlier release may have left one in a bare mount point.

**Test.** `a_cold_copy_without_a_mark_takes_its_store_though_its_databases_have_been_purged`.

**Cost.** Before a group's first mark, one more listing for each sampled database whose packs are missing.
