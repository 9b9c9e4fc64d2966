# A server followed its only URL into another cluster

**Found by** reading.

**How it showed.** The address of a running server's etcd went to another cluster's. The server committed to that cluster's database, in three of three runs.

**Cause.** A server must follow its URLs to a group that is founded anew. It then went on trusting the mark that it had found for the old group.

**Fix.** A finding holds only for the etcd that it was made with. After a change of group, no name is looked up and no database is opened until the new group's mark has been found in the pack store.

A server that is *started* on another cluster's etcd opens nothing, but it is one of that cluster's servers, and shows clients the way to the others.

**Test.** `regions/only_url_leads_to_other_cluster`.

**Cost.** After etcd is founded anew, a running server needs the pack store once before it looks up a name.
