# An admin could release a held database that was lost

**How it showed.** By reading: `Fence` and then `Release` deleted all of its packs and checkpoints before anyone had recovered it.

**Cause.** `Release` looked at no hold.

**Fix.** Nothing is released of an id whose checkpoint is under a hold, and `recover --release` warns of it. A server that adopts
a checkpoint gives it the holds of those in the pack store, since an admin could hand in one from before the hold.

The hold then survived, but on whichever checkpoint was handed in, so an older one came back without the later commits
(`backups/older_checkpoint_replaces_held`). Under a hold, the server now compares it with the newest that the pack store has of that database, under any of
its ids. It must have each of those layers, or one of its own with the same last commit, and reach as far back. If it does not, the server reads the stored
packs itself, and asks for all that is left around their damage. It does not compare pages, so an admin who forges whole packs is found out only by
[digests](../../docs/auditing.md). The stored packs stay until the hold ends.

**Test.** `no_admin_can_release_the_packs_of_a_held_database_that_is_lost`, and
`a_hold_survives_the_adoption_of_a_checkpoint_from_before_it`, and
`a_held_database_comes_back_with_all_of_it_that_is_not_damaged_whatever_an_admin_hands_in`.

**Cost.** After a recovery in place, a held database's old packs stay until `recover --release` is run after the hold. To recover a held
database around damage, a server reads all of it within one request, so a large one needs a longer `PAGEFOLD_TIMEOUT`. Not measured.
