# A long file of free pages hung `verify --all`

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/writer_hangs_verify_all`: two small commits cost it half a billion round trips.

**Cause.** It asked for each page that a commit had changed, the free ones too.

**Fix.** It asks for the pages in use, and for 16 of the free ones. A page that is falsely called free is still missing from the
digest.

**Test.** `verify_does_not_ask_for_free_pages_one_by_one`.

**Cost.** None.
