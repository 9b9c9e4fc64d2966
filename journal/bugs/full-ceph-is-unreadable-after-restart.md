# While Ceph is full, a gateway that is restarted does not come up

**Found by** an independent tester who followed leads in the code.

**How it showed.** Ceph was made full by lowering its ratio. Reads went on. After a restart of the cell each gateway stayed at "it is starting", and reads gave
"disk I/O error". Nothing was lost, and it healed 4 s after there was room.

**Cause.** Inferred, not traced: `radosgw` writes to its pools as it starts, and that waits while Ceph is full.

**Still open, rank 3.** No fix was tried. [repairs.md](../../docs/repairs.md#full-disks) says what to do.

**Test.** `cluster/full_ceph_is_unreadable_after_restart`, which is expected to fail.

**Cost.** None.
