# A copy on new disks collected its original's history

- **Found by** an independent review of the promises, which saw that `copy_made_after_stop_deletes_packs` had been made to ask for less, and the rest had become an assumption.
- **How it showed.** etcd was copied after its cluster had stopped, and started under the same URLs with new servers. That refused `drop --forever`, but merged away the original's packs, and collected its newest version once the window had passed.
- **Cause.** [The suspicion](../copies-of-a-cluster.md#deletion-can-wait) was put only to two commands, and not to what a server deletes unasked.
- **Fix.** While a server is a newcomer, it collects nothing of a database that was there before it, deletes no pack that an earlier owner wrote, ends no drop, and fails a purge. `status` says so. An earlier server, or `--forget-stopped-servers`, ends all that.
- **Options.** Refusing deletions in the pack store was the first idea. But the original comes back by `recover`, from the newest checkpoint, which is the copy's. So the versions must stay in that, and not only their packs. Stopping the cluster's count of time would do that too, but would also lengthen every hold.
- **Test.** `servers/copy_made_after_stop_deletes_packs` demands again that every pack is there, and still that the rows come back, now also from beyond the window. Before the fix one pack of six was gone. `servers/new_disks_collect_on_word` has the way out.
- **Cost.** A cluster that is stopped whole and starts on new `--data` folders alone keeps all history until an operator gives that word. Expired versions can't be read, but they take room. `status` does not fail for it, since that would hold up a rollout that is serving well.
- **Left.** A copy on cloned disks reads the very bytes of a restart.
