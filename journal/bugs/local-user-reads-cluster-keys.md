# Any local user could read Ceph's keys and every tenant's pages

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/local_user_reads_cluster_keys`.

**Cause.** Folders had whatever mode the umask gave, and the bucket's key was an argument of `radosgw-admin`.

**Fix.** Every folder that we make is private from the start, as are the supervisor's own files and its copies of a monitor's store. Each start closes the folders of
an earlier release: the nodes', `logs`, `commits`, `cache` and a folder of packs. A data folder that exists keeps its own mode, since it may hold other things. The key goes through a private file.

**Test.** `other_users_can_read_nothing`, in a new cluster and after each upgrade in `machines.rs`.

**Cost.** Whoever reads the logs or a folder of packs as another user no longer can. A new backup folder is private too. Keys that were read before the upgrade stay good.
