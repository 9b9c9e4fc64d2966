# A fork could take the id of a neighbour's packs

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/fork_overwrites_neighbours_packs`: after a recovery in place, a tenant forked until the child had
another tenant's old id, and its first commit overwrote that tenant's pack.

**Cause.** A fork's id was the client's nonce and 12 random bits, and only the commit store was asked whether it had been used.

**Fix.** The server hashes the nonce with the cluster's `identity`, so a repeated request is still recognized and no tenant can
aim. An id under which the pack store has anything is not given out.

**Test.** `a_client_cannot_steer_the_id_of_its_fork`.

**Cost.** A fork makes two more listings and one more read, and so waits while the pack store is down. Not measured.
