# With relays, a second session was not handed the first one's lock

**Found by** an independent tester, on 67125d3.

**How it showed.** Under `lock_transactions()`, a fifth of the requests that used two SQLAlchemy sessions were busy.

**Cause.** The owner keeps the turn for the successor's handle on the holder's link, but each connection chose its relay by itself.

**Fix.** The successor takes the holder's course. It has only read, so it loses nothing by that.

**Test.** `load/second_session_loses_through_relays`. Before, 26 of 141 requests were busy, and after, none of 994.

**Cost.** None.
