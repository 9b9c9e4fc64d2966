# A live holder lost its lock with its connection

**Found by** outside readers of 0f4ad6b, in their check of the promises and in other trials.

**How it showed.** `promises/reset_connection_loses_lock`: after one reset, another writer got in and the holder's `COMMIT` was busy.
`server/stall_of_server_loses_lock` and `programs/stalled_server_takes_lock`: the same after a server was paused for over 5 s, be it just after a failover.
A holder also lost the lock if another thread's upload kept its renewals waiting for 3 s.

**Cause.** The owner took the end of a socket for a death, even when the extension had closed it for want of an answer, and gave a lock back only in a new
owner's grace period. It heard of a holder only by whole messages.

**Fix.** A link that is reset, or is found closed after a pause of the owner, leaves its reservations standing for 1.5 s. The holder
[reclaims](../lock-recovery.md) them over its next link, before any other request. Time in which the owner is paused or cannot reach the commit store counts
neither as silence nor toward the grace period. Part of a request counts as a renewal.
The kernel reports a reset only once, so a write that hears of it closes the connection itself. At first it did not, and under load the next read now and then took the end for a death.

A proxy that closed the server's side in good order still cost the holder its lock (`server/orderly_close_loses_lock`), since that is how a death looks too.
Now any end of a connection counts as a reset if it came in at another port or IP address than the server advertises. The server resolves an advertised name for that, once a minute.

**Still open** for a proxy that the address does not show: a transparent one, or one whose name the server resolves otherwise than its clients. No fix can keep both promises there.
Until the holder connects again, the server gets the same bytes from a proxy that has dropped a live holder as from one whose client has died. If a writer is waiting, the server must either let it in
at once, and wrong the first, or wait, and delay every death. A second connection as a witness would end with the first when the proxy restarts. And nothing that a client could say of its own address
tells a proxy from a harmless translation of addresses.

**Test.** `writers/reclaiming.rs`, those of `net/advertised.rs`, `a_write_that_hears_of_a_reset_closes_the_outbox`, and `a_holder_whose_link_breaks_keeps_the_lock_only_if_it_comes_back_soon` in the sequencer.

**Cost.** A death that reaches the server as a reset, or through a proxy, a mapped port or a name for a translated address, frees the lock after 1.5 s instead of at once. Handles start at a random number, which adds up to four bytes to a request.

**Since then** [a change of design](../holders.md) has replaced this fix, or settled what it left open.
