# Tools called sound files damaged

**Found by** an independent test of the operator's tools.

**How it showed.** `diff` called pages of 512 bytes with reserved bytes malformed. `import` called a locked file damaged.

**Cause.** The least usable size is 480, not 512. Every error of the check counted as damage.

**Fix.** The limit is 480, and a lock is called a lock.

**Test.** `the_smallest_pages_can_have_reserved_bytes` and `a_locked_file_is_not_called_damaged`.

**Cost.** None.
