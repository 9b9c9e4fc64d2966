# An admin could release a held database that was lost

**Found by** reading the code, during the work on this release. Who read it was not recorded.

**How it showed.** By reading: `Fence` and then `Release` deleted all of its packs and checkpoints before anyone had recovered it.

**Cause.** `Release` looked at no hold.

**Fix.** Nothing is released of an id whose checkpoint is under a hold, and `recover --release` warns of it. A server that adopts
a checkpoint gives it the holds of those in the pack store, since an admin could hand in one from before the hold.

A new machine whose date was past the hold still released it, or adopted it as dropped. That is refused whatever its date says, and nothing is released now of a database that is lost, held or not, until it has been recovered or dropped.

The hold then survived, but on whichever checkpoint was handed in, so an older one came back without the later commits
(`backups/older_checkpoint_replaces_held`). Under a hold, the server now compares it with the newest that the pack store has of that database, under any of
its ids. It must reach as far back, and [say the same](forged-packs-replace-held.md) of every version. If it ends earlier, the server looks
for a page of each later version that can't be read, beginning in the later layers. A single machine does so even if its date is past the hold.

**Test.** `no_admin_can_release_the_packs_of_a_held_database_that_is_lost`, `nor_on_a_new_machine_whose_date_is_past_the_hold`, and
`a_hold_survives_the_adoption_of_a_checkpoint_from_before_it`, and
`a_held_database_comes_back_with_all_of_it_that_is_not_damaged_whatever_an_admin_hands_in`,
`a_held_database_does_not_come_back_as_a_copy_that_has_no_packs`, `nor_as_it_was_earlier_on_a_new_machine_whose_date_is_past_the_hold`, and
`a_held_database_is_cut_back_around_damage_without_its_server_reading_all_of_it`.

**Cost.** After a recovery in place, a held database's old packs stay until `recover --release` is run after the hold. To recover a held
database around damage, a server reads what is cut off once more. Not measured.
