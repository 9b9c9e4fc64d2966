# `recover --from --release` deleted a fork that it had passed over

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/release_destroys_unrecovered_fork`: a fork that was newer than the backup was neither recovered nor
named, and lost the packs that it shared.

**Cause.** With `--from`, a database that only the cluster's pack store has was left out in silence, so nothing stopped the
release.

**Fix.** It is named and fails the command, as does, with `--release`, one there whose checkpoints cannot be read. Nothing is
released after a failure.

The server had no such check, so an earlier release's command or a hand-made `Release` still deleted the shared packs, even of a held
fork (`backups/server_releases_unrecovered_fork`). It now reads the pack store's checkpoints, and refuses while a database that the cluster lacks
has layers in that folder. One reading serves for 10 s, or until that server fences something, since a release asks about every id.

**Test.** `a_recovery_from_a_backup_names_a_fork_that_only_the_pack_store_has_and_releases_none_of_its_packs`, and
`no_admin_can_release_the_packs_that_a_lost_fork_shares`.

**Cost.** On a pack store that another cluster uses too, `recover --from` without `--only` now exits with 1. A release has each
server that it asks read all checkpoints. Not measured.
