# `recover` took anybody's answer for the old cluster's

**Found by** a reading of the code.

**How it showed.** A program that had the old server's address and said `done` let `recover` go on without the operator's word. So did another cluster's server at the same address in another network.

**Cause.** A call goes without TLS, and only the call was signed, not its answer.

**Fix.** The answer is signed with the secret too, over the call's own signature. A stranger's answer counts only in the old server's own network namespace. TLS itself can't be used, since a new cluster need share no key or authority with the old one, only its pack store.

**Test.** `only_an_answer_from_the_old_cluster_itself_shows_that_it_has_stopped`.

**Cost.** The ids in a call could still be read on the way, [until calls got TLS after all](recovery-calls-in-clear-text.md). A server of 5645dc8 signs nothing, and is believed as before.
