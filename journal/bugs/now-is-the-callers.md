# "Now" went by the caller's clock

**Found by** an independent test of the tools for tenants.

**How it showed.** With a clock 2 s ahead, a new feed left out commits made after it had said "following". With one 2 s behind, `query --at now` left out
acknowledged commits and tenants. On a follower that was still copying, `query --at` gave the total of 8 tenants of 100.

**Cause.** Both took this machine's date, and so did `-5m`. Only the databases that a follower had were asked whether it had reached the time.

**Fix.** A new request, `Present`, gives a server's date, and a follower's progress. One server's date is not enough, since an owner's clock may differ. So a
new feed also pins each head, and `query` takes no instant before any head. A follower refuses a time past its progress, and a feed a start in the future.
Taking only the newest head for now was turned down: in idle databases that instant may have expired.

**Test.** `the_callers_clock_counts_for_nothing` and `a_query_is_refused_while_the_follower_may_lack_tenants`.

**Cost.** One more request for each database. A server of protocol version 5 can't be asked, and the caller's clock then stands in. `at=-5m` in a URI and `hold
--until +90d` still go by the caller's clock.
