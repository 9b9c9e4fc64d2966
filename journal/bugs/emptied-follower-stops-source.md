# A follower that lost its commit store stopped the source

- **Found by** an independent tester.
- **How it showed.** The source took no writes from 10 s after the follower had started empty, until that was recovered. 0.2.0 did not do this.
- **Cause.** The holder left a [term](../terms.md) that the follower did not know, said no farewell, and could get no other.
- **Fix.** It goes on signing such a term, and asks for another until it has one. `protocol/tests/terms.rs` has the case too.
- **Test.** `regions/emptied_follower_stops_source`.
- **Cost.** None.
