# A gateway that alone checked tokens let a fork's tenant read its parent's past

**Found by** an independent reader of the known issues.

**How it showed.** By reading, and the manual said so as a limit. A write token could also set a database's ids (`gateway/write_token_sets_ids`), and no quota held.

**Cause.** The gateway checks a token's scope, access and expiry. The other rules are the cluster's, and one without `--token-keys` has none.

**Fix.** A gateway with `--token-keys` asks its cluster a question with no token, as it starts and then at most once a minute, and serves nobody unless that is refused. To repeat those rules in the gateway would have been a second copy of them.

**Test.** The end of `gateway/callers_share_nothing`.

**Cost.** That set-up stops working until the servers are given the same keys.
