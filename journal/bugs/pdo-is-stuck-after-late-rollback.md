# PHP could never begin again after a late `ROLLBACK`

**Found by** an independent test of the fixes to the packages.

**How it showed.** A worker wrote a note of its lost commit, and then called `rollBack()`.

**Cause.** [That was made to fail](rollback-succeeds-after-saved-write.md), and PDO clears its own flag only on success.

**Fix.** That change is undone for PHP.

**Test.** `pdo_begins_again_after_a_write_has_come_before_its_late_rollback`.

**Cost.** In PHP that `ROLLBACK` again succeeds without undoing the write, which is saved either way.
