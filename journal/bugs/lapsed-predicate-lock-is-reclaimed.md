# A predicate lock that had lapsed was given back after a failover

**How it showed.** A process was frozen after `INSERT … RETURNING` had given it a loose `AUTOINCREMENT` id. Its lock lapsed, and another writer saved a row with that
id and deleted it. The process woke in the next owner's grace period, and saved the id a second time. Such a claim could also keep out a true holder of the same rows.
It came with the fix of [failover-loses-returned-row](failover-loses-returned-row.md), and was in no release.

**Cause.** A new owner has no record of predicate locks, and checks only that a claimant's statement is valid now. The extension went on claiming whatever had happened to it.

**Fix.** The extension describes no lock to a new owner once it has been frozen for 3 s, or has been told before its commit that it has none, unless an owner has confirmed the lock since.

**Still open.** The same can happen to a holder that is *cut off* for over 3 s, hears nothing more from the old owner, and is back inside the grace period. It can't tell that from a slow failover,
and to give up after any 3 s without an answer would lose the rows of true holders in every such failover. The cure is a name for each predicate lock and a durable record of those that lapse, which
takes a new message and a new field in the manifest.

**Test.** `a_predicate_lock_that_has_lapsed_is_not_reclaimed_from_the_next_owner`, and those of `net/confidence.rs`.

**Cost.** A holder that is frozen for over 3 s across a failover loses its predicate lock, as it would under one owner.
