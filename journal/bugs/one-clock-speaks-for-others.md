# One tenant's clock spoke for all, and a local writer had no second clock

**Found by** reading, as [the two clocks](../two-clocks.md#what-stays) were built, and by the independent list of the promises.

**How it showed.** A client that named its server's wrong date confirmed that for every database there, so another tenant's right writer was outweighed, and `at=` answered wrongly. And with a writer on a machine that was a second ahead,
`at=` the present lacked its commit 5 times of 5, though three other machines were right.

**Cause.** A server had one list of confirmations. Other servers could confirm its date or overrule it beyond 2 s, but not dispute it.

**Fix.** A writer's confirmation is kept with its database, and is shared only if its token is for all databases. If a comparison ends with no server confirming the date, the range of their clocks stands in for the writer's
in each commit that has none from another machine. A later confirmation lifts such a dispute like any other, so reports that were only held up cost nothing for good.

What stays: a lone machine has no second clock, and nor has a server until its first comparison, which ends some 6 s after its start or a step of its date. Disputing the commits of those seconds afterwards was not built,
since their databases may have moved.

**Test.** `witnesses.rs` in the history's `promises`, and `clocks/own_machine_has_no_second_clock`.

**Cost.** On a lone server, a tenant's wrong writer is outweighed only by another writer of that database, or one with a token for all. In a pool of two machines that are over half a second apart, the times around local commits are refused.
