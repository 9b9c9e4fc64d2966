# A recovery gave a database its former window for good

**Found by** an independent test of the operator's tools.

**How it showed.** A window was shortened and backed up. After `recover --from` it was the long one again, and stayed so.

**Cause.** A recovery keeps the longest window, so that the history which it brings back is not collected at once. Nothing remembered the one that had been set.

**Fix.** The manifest remembers it, and its owner goes back to it when the long one has run out, unless another has been set. `recover` says so.

**Test.** `tests/scenarios/backups/recovery_undoes_shorter_window`.

**Cost.** An owner of 5645dc8, a fork and a promoted copy keep the long window.
