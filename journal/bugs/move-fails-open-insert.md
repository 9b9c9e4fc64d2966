# A move failed each open transaction that had loose ids

**Found by** an independent test of failover, on 5645dc8.

**How it showed.** Under `ids loose`, a transaction that had inserted was busy after `pagefold move`, with no conflict. Under load that was 139 of 619 in 31 moves.

**Cause.** An allocation was good only under the owner that had issued it, since the next could have given its ids out again.

**Fix.** An owner that leaves in good order writes its open allocations into the manifest. The owner of the very next epoch takes them up, if it starts at the same version, and then removes
the note. To accept any old allocation above the table's highest id would have passed the first script, but the first new writer gets those very ids.

**Test.** `failover/move_fails_open_insert`, and `failover/moves_in_a_row_fail_writers`, which also checks that no id is given twice.

**Cost.** Two more writes of the manifest for such a move. Only the newest 2,048 allocations, in 128 tables, are handed over.
