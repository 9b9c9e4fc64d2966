# etcd's log was bounded by entries and not by bytes

**Found by** outside readers of 0f4ad6b, who saw it once and had no script for it.

**How it showed.** Once, 1,500 commits of 400 KB filled two etcd disks of 1.5 GB.

**Cause.** A member keeps its log until its next snapshot, which comes after 5,000 entries of any size. etcd 3.4 has no setting for bytes.

**Fix.** When four files of 64 MB have been begun since the last snapshot, the supervisor makes up the 5,000 with writes that change nothing. etcd removes the older files within 30 s.

**Test.** `a_log_of_few_large_entries_does_not_grow_for_ever`.

The same 1,500 commits, made in 22 s, now take 1.0 GB of each disk. Three disks of 400 or 600 MB were also filled on purpose under load, by another file and by commits while the pack store
was read-only. The members crashed and restarted in turn, and one that failed while the other two worked was replaced. The group took commits again by itself within 20 s of there being room, and had every
acknowledged row. A pack store that works again is not enough, since etcd's file never shrinks.

**Cost.** Up to 5,000 empty writes for each 256 MB, only where writes average over 50 KB. A member that is away is sooner sent a whole store. Not measured.
