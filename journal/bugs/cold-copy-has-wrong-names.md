# After a commit store had gone back, `recover` left names wrong

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** A cold copy of etcd was put back. A name that had since been dropped and used again came back as `NAME.recovered-ID`. One that had been dropped for good stayed listed, and could not be opened.

**Cause.** The old catalog still gave those names to the dropped databases. The first was freed only after its successor had asked for it, and the second never.

**Fix.** Fencing a lost database frees its name if the pack store says that it was dropped. One of which only a tombstone is left is fenced too.

**Test.** `a_recovery_frees_the_names_that_were_dropped_after_the_state_that_a_commit_store_has_gone_back_to`.

**Cost.** None.

**Still open.** Until the recovery, a database that was created after the copy opens empty. A catalog takes the pack store's names only once, and the copy says that it has. To do so at every start of a server was considered and not built:
creating a database would then depend on reading every checkpoint, and a server that runs on while the copy is put back would still miss it. The script is `backups/cold_copy_lacks_new_name`.
