# Two URLs of one etcd member counted as two replicas

**Found by** reading.

**How it showed.** A member that was listed twice, or behind two gateways, confirmed its own word that a key was absent.

**Cause.** Answers were counted by URL.

**Fix.** They are counted by the member's id.

**Test.** `two_urls_of_one_member_are_one_replica`.

**Cost.** Such a list takes a call for the group's members at each check, to find a second.
