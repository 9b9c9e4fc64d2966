# With relays, a recovery lost far more than a minute, and then the log filled

**Found by** an independent tester, on 67125d3, with `size/recovery_loses_more_than_a_minute`, `size/late_digests_fill_the_log` and `size/relayed_version_has_no_digest`.

**How it showed.** Batches of 100 scattered rows ran on a database that did not fit in its caches, with two relays and S3 at 40 ms. The first fold took over 100 s, and `recover` brought back none of 90 s while
`status` passed. At a higher rate all commits were refused after some 100 s. `log` listed the newest version with no digest, and succeeded.

**Cause.** An owner with relays left its digests to the fold, which then had to read every replaced page from the packs. The owner gave the relay's job up after 30 s, and read all of it again. A listing gave up on digests after 5 s, with no word.

**Fix.** [The owner hashes at once, from pages that it holds](../digests-in-time.md). A fold takes what is hashed, and takes a relay's job back in time. `status` fails while over a minute is at risk, and a listing waits for its digests or fails.

**Test.** `lag.rs` in the history's `promises`, and `node/tests/at_risk.rs` in the server. The three in `lag.rs` fail without the fix. With the first script the recovery now loses 30 s.

**Cost.** A tenth of the processor time of a busy owner with relays, by an earlier measurement. Commits that outrun the prover are slowed. `log`, `verify`, `blame` and `diff` wait while digests are late, as at the first commit of a large fork.
