# A large commit stopped the readers at every relay

**Found by** an independent tester, on 67125d3.

**How it showed.** With S3 at 1.2 s, each commit of 1.2 MB kept all readers waiting for 2 s, and the owner was deposed.

**Cause.** A relay read the staged layer's root from the pack store before it went on with the owner's messages, and blamed the owner for the answers that lay unread.

**Fix.** The owner pushes that root ahead of the commit. A relay that is itself slow to apply a message doubts nobody.

**Test.** `load/large_commit_stalls_relayed_readers`. The longest read took 2.07 s before, and 0.03 s after.

**Cost.** A new message between servers, which is sent only once an upgrade is complete. A root of over 1 MB is still read from the pack store.
