# The server filled its own disk's reserve

**Found by** outside readers of 0f4ad6b.

**How it showed.** `server/server_eats_its_disk_reserve`: staged commits and small ones took the last 16 MB. Then drops failed, and sometimes reads.

**Cause.** Only the embedded commit store knew of the reserve, and it let any small write in for the sake of leases. Packs were not checked at all.

**Fix.** `store/space.rs` has the reserve. An owner refuses every commit, batch and lock from 16 MB before the end. A folder refuses packs of over 16
KB from 6 MB before it. The rest is for leases, drops and deletions.

**Test.** `no_commit_of_any_size_takes_the_reserve_of_the_disk`.

**Cost.** Under `pagefold serve`, one more system call for each commit. Not measured.
