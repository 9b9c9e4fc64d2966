# After a cold copy was put back, names were wrong before and after `recover`

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** A cold copy of etcd was put back.

1. A database that was created after the copy opened empty, and took commits.
2. A name that had been dropped and made again belonged to no database after `recover`. The live one came back as `NAME.recovered-ID`.
3. A database that had been dropped for good stayed listed after `recover`, and could not be opened.

**Cause.** The old catalog was believed. It said that it had taken the pack store's names already, and nothing took a name from an id whose drop only the pack store knew.

**Fix.** A server gives the catalog the pack store's names before the first database that it creates under each lease. A recovered database takes its name from a lost
one whose last checkpoint says that it was dropped, and comes back before that one does. `recover` fences what the cluster still has of a database that is gone for good, which frees its name.

**Tests.** `a_name_that_was_forgotten_cannot_be_created_before_the_recovery`, `a_name_goes_to_the_database_that_had_it_last`,
`a_database_that_was_dropped_for_good_is_gone_after_the_recovery`, `a_recovery_frees_the_names_that_were_dropped_after_the_state_that_a_commit_store_has_gone_back_to`.

**Cost.** That first creation, or fork, lists every checkpoint, reads those that have no name in the catalog, and waits [up to 5 s](creation-fails-in-pack-outage.md) if the pack store is down. Until then, while another cell hangs, each creation there takes 2 s longer.

**Still open.** The names can be read only from all cells at once. While the pack store or any cell of it is down, a server goes on creating without them, so the first form can
still happen (`backups/cold_copy_and_cell_down`). Refusing would let one cell stop creation in all. Reading only the cells that are up would narrow it, and was not tried. It
would not close it, since a fork is in its parent's cell, whatever its name.
