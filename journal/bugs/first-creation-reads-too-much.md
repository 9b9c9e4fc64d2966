# A server's first creation failed for one damaged name, and held up other opens

**Found by** independent testers of the operator's tools and of the servers, on bd96986. No release had this.

**How it showed.** With one name damaged in the commit store, no database could be created or forked after a restart. One unreadable checkpoint did the same, or 4,000 databases in a slow pack store. And while the pack store was down, 300 creations kept their tenant's warm databases from being opened.

**Cause.** Since [that fix](cold-copy-has-wrong-names.md), a server's first creation read every checkpoint and every name, gave up at the first error, and kept its place in the tenant's line for opens meanwhile.

**Fix.** A damaged record is passed over. The checkpoints of databases that have a name are read only if another's name is missing. A creation that waits for this moves to the line for takeovers.

**Tests.** `a_damaged_name_does_not_stop_the_creation_of_others`, `the_first_creation_under_a_lease_reads_no_checkpoint_of_a_database_that_has_its_name`,
`creations_that_wait_for_the_pack_store_keep_none_of_their_tenants_databases_from_being_opened`.

**Cost.** The catalog is read in pages once for each lease. That first creation still reads the checkpoints of dropped databases.
