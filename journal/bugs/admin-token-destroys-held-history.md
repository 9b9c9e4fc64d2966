# An adopted checkpoint could claim a held database's next layer

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/admin_token_destroys_held_history`: an admin had a checkpoint adopted that named a layer which a held
database was about to write, and then had that pack mended.

**Cause.** `Adopt` took any layer's name, and `Mend` believes the checkpoints in the pack store.

**Fix.** A layer is adopted only if it was uploaded for this recovery, its home is fenced, or a stored checkpoint of the same
database lists it already. No checkpoint may call a database that the cluster has its ancestor.

**Test.** `no_checkpoint_is_adopted_that_claims_the_packs_or_the_place_of_a_live_database`.

**Cost.** A few more requests for each database that is recovered. Not measured.
