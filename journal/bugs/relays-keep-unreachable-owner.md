# Idle relays kept an owner that no application could reach

**Found by** an independent tester, on 67125d3.

**How it showed.** All applications were cut off from a server, one of whose databases had relays. None of its databases moved, and every process got only errors.

**Cause.** A relay asks ten times a second even for no reader, and each answer counted as a use of the server's lease.

**Fix.** Such a question keeps the lease from lapsing, but is no use of it.

**Test.** `load/relays_keep_unreachable_owner`. Both databases now take a write after 2.4 s.

**Cost.** None. An owner that some applications still use, through relays or not, stays: that is `replicas/unreachable_owner_gives_only_errors`.
