# In an upgrade, a mistaken word lifted the fence of a promotion

**Found by** an independent test of the operator's tools.

**How it showed.** `promote --follower-was-not-promoted` reached a server of 5645dc8 after a promotion, and both regions took writes. Another `promote` then said "with every commit".
A `promote` that another had overtaken even advised that word.

**Cause.** Only a new server refused it, and an old one was sent a plain `Resume`. Only the run that had taken the last commits looked whether the fence had held.

**Fix.** An old server is never sent `Resume`, but only asked for its ties, and the command refuses if those have a fence. To look first and send it then would have left a race.
The word still ends a doubt, by `Reassure`. A repeated `promote` fails if it has had to fence the source anew after a whole promotion. One that fails looks whether the follower has been promoted meanwhile,
and then goes on as a repeated one.

The command and a server of 5645dc8 together can still lift a fence, as they always could. The next `promote` says so once: the run after it finds a fence, and nothing that tells it from the first.

**Test.** `regions/old_server_lifts_fence_after_promotion` and `regions/repeated_promotion_hides_lifted_fence`. The overtaken run has none of its own.
`an_old_source_is_followed_resumed_and_fenced` failed with the fix, since it lifted a fence by that word, against the manual. It now expects the refusal, goes on by `--forget-follower`, and has the word end a doubt.

**Cost.** While a source has servers of 5645dc8, this release lifts a fence only with `--forget-follower`, as the manual said already.
