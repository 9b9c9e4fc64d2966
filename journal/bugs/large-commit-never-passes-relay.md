# A large commit never got through a relay on a slow link

**Found by** an independent tester, on 67125d3.

**How it showed.** With 20 Mbit/s to the owner, a transaction of 32 MB began its upload again and again, and failed after 40 s.

**Cause.** The relay's questions waited behind a batch, so it took its owner for silent and refused the next batch. The client turned to the other relay, where the owner had no upload for it.

**Fix.** While a trunk lasts, a relay passes on every step of a transaction that has begun. An owner that is receiving a long message says so, and only a trunk on which nothing comes is closed.

**Test.** `load/large_commit_never_passes_relay`. It now takes 14 s, as without relays.

**Cost.** A writer whose relay has just been cut off from the owner waits up to a second there, and no longer 120 ms. There is a new message between servers, which is sent only once an upgrade is complete.
