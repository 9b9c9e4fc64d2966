# Relays took a database from a sound owner

**Found by** an independent tester, on 67125d3.

**How it showed.** Milliseconds after `pagefold move`, the new owner logged `released, since a client cannot reach this server`, with no fault.

**Cause.** A server closed a relay's trunk while it was still taking over, and the relay named it as a suspect with an administrator's rights. All clients waited at the relays, so its lease looked unused. An owner that only stalled for 120 ms fared the same.

**Fix.** A relay's word can only have a lease revoked that is no longer renewed: [a relay is only a cache](../a-relay-is-only-a-cache.md). A trunk waits for a takeover that is under way, as a client does.

**Test.** `load/relays_undo_a_move`, which showed at the 22nd move before, and in none of 29 after.

**Cost.** An owner that reaches etcd, but neither its relays nor its clients, is replaced only once the clients stop waiting for the relays, after 2.5 s.
