# A copy in its original's very place deleted packs

**Found by** an independent test of copies (K1).

**How it showed.** etcd was copied, the original was stopped, and a server ran on the copy under the same URLs and `--packs`. `drop --forever` there deleted the original's packs.

**Cause.** We had [argued](../copies-of-a-cluster.md#what-nothing-can-do) that such a server reads just what the original reads after a restart. That was so only because the original wrote nothing after the copy was made.

**Fix.** Every minute, and as it stops, a server raises a count in its group and then stamps the pack store with it. A server that starts with no peer, and finds a stamp above its count, keeps out until `pagefold recover`.

**Test.** `servers/copy_of_stopped_server_deletes_packs`. An independent tester found that a lone server in its last folder did not look: `servers/lone_server_ignores_stamps`.

**Cost.** One write to the commit store and three requests to the pack store each minute, for each server. A commit store that is put back from a copy stores no packs until `recover`, which the manual already asked for.

**What is left.** A copy that is made after the last stamp, as of a cluster that has stopped, has every byte that the original has. Any proof that one can show, so can the other (`servers/copy_made_after_stop_deletes_packs`).
The client in `server/copy_under_same_urls_takes_address` (K2) has likewise seen nothing that the copy lacks, and that copy has a pack store of its own.
