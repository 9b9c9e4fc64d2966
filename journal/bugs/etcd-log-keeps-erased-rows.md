# etcd's log kept an erased row without bound

**Found by** a new reader who tried the manual's steps for erasing a person.

**How it showed.** After a purge the row was in each member's `member/wal`, and in a quiet cluster it stayed there.

**Cause.** etcd deletes a file of its log only after 128 MB more.

**Fix.** [The supervisor makes up the bytes](../working-copies.md#etcds-log) once the oldest file is 12 hours old. `status` and the purge name any earlier store that a member keeps.

**Test.** `erasure/etcd_forgets_erased_rows`, which fails on 0.2.0.

**Cost.** Up to 384 MB of writes a day on each member of a quiet group. An etcd that no supervisor runs is as it was.
