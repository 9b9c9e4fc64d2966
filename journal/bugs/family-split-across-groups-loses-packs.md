# Recovered databases in two groups shared packs

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/family_split_across_groups_loses_packs`: dropping one recovered database deleted the packs of another.

**Cause.** A recovery copied shared layers once, whatever groups their users came back in, and a sweep looked for references in
one group.

**Fix.** A recovery makes one copy for each group. For the families that are split already, a layer that a recovery has copied in
or released is deleted only once every group has been found to have no reference to it.

**Test.** `databases_that_shared_packs_and_come_back_in_different_groups_outlive_each_other`, and
`a_copy_is_kept_for_a_database_in_another_group`.

**Cost.** Such layers are not deleted while any group is down, and a `drop --forever` of their database waits for that group. A
family that was split earlier may leave its shared packs behind for good. Not measured.
