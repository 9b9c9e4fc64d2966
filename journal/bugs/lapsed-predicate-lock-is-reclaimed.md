# A predicate lock that had lapsed was given back after a failover

**Found by** a staged case beside the [check of the promises](../promise-check.md).

**How it showed.** A process was frozen or cut off after `INSERT … RETURNING` had given it a loose `AUTOINCREMENT` id. Its lock lapsed, and another writer saved a row with that
id and deleted it. The process came back in the next owner's grace period, and saved the id a second time. Such a claim could also keep out a true holder of the same rows.
It came with the fix of [failover-loses-returned-row](failover-loses-returned-row.md), and was in no release.

**Cause.** A new owner has no record of predicate locks, and checks only that a claimant's statement is valid now. The extension went on claiming whatever had happened to it.

**Fix.** The extension describes no lock to a new owner once it has been frozen for 3 s, or has been told before its commit that it has none, unless an owner has confirmed the lock since.
A holder that is cut off can't tell that from a slow failover. So each claim says for how long it has gone unconfirmed, in the field of the lock's name that a predicate lock
does not use. If the last commit came over 1 s after that moment, the new owner does not give back a lock with loose `AUTOINCREMENT` ids. All else about a statement is checked anew.

A holder that was cut off could still come before the true holder of the same rows, whose row was then lost (`client/lapsed_holder_reclaims_first`). But two locks that exclude each other
were not held at once. So a claim now displaces one that was last confirmed over a second earlier, by the new owner's own clock. Nobody commits during the grace period,
so it is not too late for that. No predicate lock is confirmed until that period is over, or the false claim would look the younger.

The comparison with the last commit uses the time of day of two owners, so it was misled if the last one's clock was behind (`server/slow_clock_reuses_loose_id`). So it was by an orderly
close of a proxy that the server [does not know of](reset-connection-loses-lock.md), which ends a lock within the second that is counted on. So the new owner also looks for a row with one of the ids in
the versions since the claim's snapshot, skipping those in which the pages on the way to them are the same. If there are no such versions, it does not ask the clock.

A row that is added and deleted in one transaction is in no version, but it leaves its id in `sqlite_sequence`. So the owner also bisects those versions for one in which the sequence stood at one of the ids.

**Still open.** The clock alone decides if that transaction left the sequence higher still, if the snapshot has been collected, or if the search takes over a second. The script now shows the first, and is expected to fail.
The history is then just what it would be had a true holder's neighbour taken a higher id. So to refuse would cost true holders their rows in any failover of over a second, which is worse.
Nor does the claim say enough to do without the time of day: a holder that has gone unconfirmed for 10 s was either cut off, or has waited for a slow failover.

**What was tried,** and not kept: a durable record of each lapse, made before the next commit. It needs no new message, since a lock's ids can name it. Before a lock with such ids lapses, and before a grace
period ends, the owner writes to the manifest the newest version and the ids that are still held. A later owner refuses a claim if its snapshot is no newer than that version, there has been a commit since,
and its ids are not listed.

A prototype of some 60 lines cured the script, and also a cut by a proxy under one owner. A true holder kept its row through two failovers. The 18 tests of `writers/reclaiming.rs` passed.
But it adds a field to the manifest, and no grace period can end until that has been written, whatever the database's ids. Writes came back 4.3 s after a restart, against 3.2 to 3.5 s (two samples each, on a busy machine).
It also ends a lock whose holder is heard again during that write. It was not run in the simulation, with a failing store, or beside an earlier release. So it was too large a change to every failover to release
untested, for a bug that takes four faults at once. It is the way to a cure.

**Test.** `a_predicate_lock_that_has_lapsed_in_a_freeze_is_not_reclaimed_from_the_next_owner`, the same `…_in_a_partition_…`, those of `net/confidence.rs`,
`a_lapsed_predicate_lock_is_not_reclaimed_though_the_last_owners_clock_was_behind`, `…_after_a_slow_clock_if_only_the_sequence_has_shown_its_id`, and
`a_holder_whose_lock_has_lapsed_does_not_keep_out_the_true_one_after_a_failover`.

**Cost.** A holder that is frozen for over 3 s across a failover loses its predicate lock, as it would under one owner. One with loose `AUTOINCREMENT` ids also loses it in a failover if it had
had no answer for the second before the last commit, or if the last owner's clock was over a second ahead and the failover is slow.
A claim with such ids can cost the new owner a second of reading. Not measured.

**Since then** [a change of design](../holders.md) has replaced this fix, or settled what it left open.
