# `verify --all` failed on a busy database that was older than its window

**Found by** outside readers of 0f4ad6b, in their check of the promises.

**How it showed.** `promises/verify_all_never_passes`: every run ended with "version N expired meanwhile".

**Cause.** It insisted on getting back to the version that had been the oldest when it began.

**Fix.** It passes once it has checked every version that can still be opened, and says where it stopped.

**Test.** `all_of_a_history_passes_while_its_oldest_versions_are_expiring`.

**Cost.** None.
