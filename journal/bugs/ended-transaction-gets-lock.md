# A transaction that had ended could be given the lock after a move

**Found by** two independent testers, who read e4ef999. No release had it.

**How it showed.** Only in a test of the server. A transaction from before a move asked for the exclusive lock, and then ended or closed its connection. It was given the lock all the same,
and the next writer had to wait for that to lapse.

**Cause.** [Such a request waits for the layers](move-fails-open-transaction.md). It did so in a task of its own, where neither `End` nor a disconnection could find it.

**Fix.** It waits in a list of the owner's, from which both take it out.

Commits never waited there. They do their reading in `Owner::load`, as before, and a client calls one failed only on the owner's word, or once its id has been barred.
`GiveUp` still has no effect while the owner reads for a request, and the client says it again.

**Test.** `a_request_for_the_lock_that_waits_for_the_layers_ends_with_its_transaction_or_its_process`.

**Cost.** `End` looks at one more list.
