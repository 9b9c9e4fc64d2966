# `recover --from` a backup never asked about its running cluster

**Found by** a reading of the promises.

**How it showed.** A backup was recovered in a new cluster beside the running one, with no word asked for. Both took commits.

**Cause.** The check for a pack store calls the servers that have left a contact there. A backup has none.

| option | outcome |
| --- | --- |
| Copy the contacts into the backup. | They have the cluster's secret, which no token may read. |
| Ask the old servers for their identity. | That sends the operator's token to whoever has the address by now. |
| Ask whenever the backup is recent. | It would ask in most real disasters, and be typed blindly. |
| **Record the servers' addresses with each run, and see whether one takes a connection.** | Chosen. Nothing is sent. The addresses follow the record's other fields, where 0.2.0 ignores them. |

**Fix.** The command needs `--accept-two-histories`, or an answer at a terminal, if such an address takes a connection and is not one of the new cluster's own. It never asks for a database that this cluster has had, which is a repair.

The drill recovers a running cluster's backup, and those that follow 0.2.0's manual must go on working. All that sets them apart is that their server listens on loopback. So a cluster that is on loopback alone is never asked.

**Test.** `regions/recovery_from_backup_of_live_cluster`.

**Cost.** Each backup asks for the cluster's status. A recovery waits up to 3 s for machines that are off, and asks needlessly if something else listens at an old address.

**What it can't see:** a cluster that this machine can't reach, one whose addresses are the new cluster's too, and one whose last backup was made by 0.2.0.
