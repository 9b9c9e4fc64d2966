# A cancel that was given up undid a later retirement

**Found by** an independent test of the operator's tools.

**How it showed.** `retire-cell --cancel` waited for its turn in a server that was then paused. A later retirement succeeded through another. The first woke and deleted its copies, and a dropped database was lost with the old cell.

**Cause.** Only a step that had the turn noticed a pause.

**Fix.** So does one that waits for it. It fails if it has not seen the turn for 8 s, and no cell is closed in under 10 s.

**Test.** `cells/late_cancel_undoes_later_retirement`.

**Later.** A request that a server first read after its pause was taken for new. The command now [sends a count](../purges-that-know.md#a-cancel-that-comes-late).
