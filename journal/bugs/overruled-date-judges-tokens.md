# An overruled date judged tokens and dated new databases

**Found by** an independent test of clusters with one wrong clock.

**How it showed.** One machine's date was wrong, and the others had overruled it. If it was behind, an expired token read and committed
through that server. If it was ahead, the server refused every good token. A database that was created through it was listed as
created in the future, so `query --at` left it out in silence, and `changes --from` printed its earlier commits.

**Cause.** Commits went by the trusted clock, but a token's expiry and a listing's time went by the machine's own date.

**Fix.** Both go by `TrustedClock::date`.

**Tests.** `an_overruled_date_does_not_decide_whether_a_token_has_expired` and
`a_query_by_time_has_a_database_that_was_created_under_an_overruled_date`, in `tests/tests/servers/clocks.rs`.

**Cost.** Each request with a token takes the trusted clock's mutex, once or twice. That was not measured.

**What is left.** An overruled server's date is up to several seconds early, so a token lasts as much longer there. A token's `nbf`
and the entries of the cluster's log still go by the machine's own date. A date that nothing overrules still misdates a listing.
