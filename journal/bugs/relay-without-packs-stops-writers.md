# One relay that was cut off from the pack store stopped all writers

**Found by** an independent tester, on 67125d3. The sweep `load/relays_add_no_trouble` then found the same for a plain read.

**How it showed.** A holder of the lock waited at that relay for 20 s and got an I/O error, and then the next did.

**Cause.** A holder's read was never repeated elsewhere, nor was any writer's statement. Another read was repeated only if the budget for repeats allowed it at that moment.

**Fix.** A holder's read is repeated like any other. A relay that has waited 2 s for an answer's pages says that it is ailing, and the client gives its turn back and asks the owner.

**Test.** `load/relay_without_packs_stops_writers`. In 45 s there were 294 commits and two errors before, and 3,291 and none after.

**Cost.** Where the pack store takes over 2 s for all, cold reads end up at the owner.
