# VACUUM failed after a recovery around a missing pack

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/vacuum_fails_after_salvage`.

**Cause.** The owner reads each page that a commit replaces, and looked for free ones in the lost layer.

**Fix.** A read that meets damage is made again without the pages that are free.

**Test.** `free_pages_can_be_written_though_their_layer_is_lost`.

**Cost.** None.
