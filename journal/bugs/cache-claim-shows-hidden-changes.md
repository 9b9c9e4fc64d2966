# A fork's token learnt which pages hidden versions had changed

**Found by** an independent check of forks.

**How it showed.** A client that named a hidden version as that of its cache was told the pages that had changed since.

**Cause.** Only the snapshot of a request was held against what its token may see.

**Fix.** Every answer's list of changes is too. If it begins out of sight, the cache is emptied instead.

**Tests.** `a_cache_that_claims_a_hidden_version_is_not_told_what_has_changed_since`.

**Cost.** None.
