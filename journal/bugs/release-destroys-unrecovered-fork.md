# `recover --from --release` deleted a fork that it had passed over

**How it showed.** `backups/release_destroys_unrecovered_fork`: a fork that was newer than the backup was neither recovered nor
named, and lost the packs that it shared.

**Cause.** With `--from`, a database that only the cluster's pack store has was left out in silence, so nothing stopped the
release.

**Fix.** It is named and fails the command, as does, with `--release`, one there whose checkpoints cannot be read. Nothing is
released after a failure.

**Still open.** The server has no such check, so an earlier release's command or a hand-made `Release` deletes the shared packs, even of a
fork that is held (`backups/server_releases_unrecovered_fork`). A check for holds in the server covers only the released id. It would have to read
every checkpoint in the pack store.

**Test.** `a_recovery_from_a_backup_names_a_fork_that_only_the_pack_store_has_and_releases_none_of_its_packs`.

**Cost.** On a pack store that another cluster uses too, `recover --from` without `--only` now exits with 1. The check is in the
command, so use this release's for `--release`.
