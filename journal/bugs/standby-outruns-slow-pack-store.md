# A standby served an old copy of etcd if the pack store was slow

**Found by** reading, as what [an earlier fix](frozen-standby-serves-old-copy.md) left.

**How it showed.** etcd was copied and put back between two of a standby's looks. Its takeover gave the listing 150 ms, and then served the old version.

**Cause.** It took a short gap between its looks for proof that nothing was put back.

**Fix.** Nothing is put back without a restart of every member. Each server now keeps connections to the members of its home, and of the groups in which it is a standby. A takeover goes on without the listing only if one of those has stood since the stores were last compared.

**Test.** `a_follower_waits_for_a_slow_pack_store_if_the_commit_store_has_restarted` tests the rule, with stores in memory.

**Cost.** A call to each of those members every 2 s, and one more round trip for a takeover whose listing is late. After a whole group has restarted, a standby from before needs the pack store to take over. Behind a proxy, that is so after any election.
