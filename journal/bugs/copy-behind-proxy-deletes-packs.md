# A copy of etcd behind a proxy passed for its original

**Found by** an independent test of replicas, on 5645dc8.

**How it showed.** Each machine reached etcd at one local address. A server on a copy deleted the packs of its paused original.

**Cause.** A move was known only by the URLs in `--etcd`.

**Fix.** The URLs that the members advertise are noted too, and a change of either set counts. Peer URLs would not do: a copy keeps those in its list of members.

At first they were noted only at a start. An independent check replaced the members under a running server, which then took its own store for a copy. They are now noted every 10 s
(`members_that_get_new_urls_under_a_running_server_are_no_copy`).

**Test.** `so_does_a_copy_that_is_reached_through_its_originals_proxy`.

**Cost.** A few more calls at a start. If all members get new URLs while no server runs, `pagefold recover` is needed once.
