# An admin could have a held database come back with another history

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `backups/forged_packs_replace_held`: while a held database was lost, an admin who spoke the protocol by hand uploaded a copy of its
packs with a byte changed, and had that adopted. There were other ways to the same end:

- An empty checkpoint that also called a newer lost database its ancestor was not compared with anything.
- One that answered for no time had every `at=` refused as lost. One could also say that the hold's time had been counted out.
- One with a later version that could not be read was adopted.

**Cause.** The server compared the last commit of each layer, and nothing else. It did so with the newest checkpoint of any id that the admin had named.

**Fix.** `history/src/checkpoint/compare.rs`. The stored layers themselves need no reading, so a recovery in place costs what it did. A copy of
them is compared byte by byte, since a forger can make the hashes fit. Layers that were merged or collected in another way, as a backup's may be, are compared revision by
revision and commit by commit, and their indexes are checked. So are the manifest's gaps and its copies of commits. A later head must be whole. Each database
that the checkpoint names is compared by its own newest checkpoint, and the count of time is the cluster's own. The command waits for all that as it does for `verify`.
`verify --digest` now also checks a layer's lists of pages.

Two things still rest on the admin's word, since the pack store has nothing to compare them with: the pages and commits that it can't read in a damaged layer, and
what came after its last commit. docs/recovery.md says so, and a [digest](../../docs/auditing.md) shows a forgery there. At first one damaged block excused a new
revision of any page at that layer's versions, which every later version would have read. Then it still excused one of its own pages at a version that could be read: before the page's first
revision in the block, or after a later image in a sound one.

**Test.** In `recovery/neighbours.rs`: `nor_as_a_copy_in_which_a_page_differs`, `nor_with_a_later_version_that_cannot_be_read`,
`nor_empty_by_calling_a_newer_database_its_ancestor`, `nor_with_all_of_its_times_lost_or_its_hold_counted_out`, and for an honest recovery
`a_held_database_comes_back_from_a_backup_that_has_older_and_later_history_in_other_layers`. Forgeries with right hashes are in the tests of `compare.rs`.

**Cost.** When a held database is copied into a pack store that still has it, a server reads both histories once or twice. Not measured. An older `pagefold recover` gives
up on that after `PAGEFOLD_TIMEOUT`. A copy is refused if it has [damage that the pack store can't make good](damaged-backup-of-held-refused.md), or the same commits as other deltas. The
database then comes back without `--from`, and the copy beside it.
