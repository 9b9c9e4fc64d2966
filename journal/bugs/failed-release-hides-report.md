# `recover --release` printed no report if the release failed

**Found by** an independent tester of operations.

**How it showed.** All came back, but the command gave only the release's error. Nothing said up to what time each database had been recovered, and a second run can't tell.

**Cause.** That error ended the run.

**Fix.** It is one of the report's problems. The command still fails.

**Test.** `a_recovery_says_what_came_back_even_if_its_release_fails`.

**Cost.** None.
