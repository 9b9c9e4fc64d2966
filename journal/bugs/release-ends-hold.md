# An admin could release a held database that was lost

**How it showed.** By reading: `Fence` and then `Release` deleted all of its packs and checkpoints before anyone had recovered it.

**Cause.** `Release` looked at no hold.

**Fix.** Nothing is released of an id whose checkpoint is under a hold, and `recover --release` warns of it. A server that adopts
a checkpoint gives it the holds of those in the pack store, since an admin could hand in one from before the hold. This does not
cover the layers that a held fork, while it is lost, shares with a parent that is not held.

**Still open.** The hold survives, but on whichever checkpoint is handed in. An older one comes back without the later commits, and `recover`
then takes the database for present (`backups/older_checkpoint_replaces_held`). The server refuses one that is marked as dropped, but not one that is merely
shorter, as a recovery around damage may rightly be.

**Test.** `no_admin_can_release_the_packs_of_a_held_database_that_is_lost`, and
`a_hold_survives_the_adoption_of_a_checkpoint_from_before_it`.

**Cost.** After a recovery in place, a held database's old packs stay until `recover --release` is run after the hold.
