# Every fork began with a version that nobody had committed

**Found by** the recorded check of the promises, on c3eaa70e. It failed in each round that forks, since no request explained that version.

**Cause.** [Since fb5c2204](tokenless-fork-keeps-deleted-rows.md), `fork` cleared deleted rows with no token too. The rows were right, but a program that follows the manual of 5645dc8
expects the source's version and digest. In a cluster with no tokens, nobody gains by that change until tokens are turned on.

**Fix.** That commit is undone in part. With no token, a fork in its parent's folder is exact again. A tenant's scope is mostly a folder.

Our first rule was narrower, and was taken from the names that the check uses: a fork whose name begins with its parent's. The check still failed in six rounds of eight, for the forks of forks.

| turned down | why |
| --- | --- |
| Undoing it whole | `fork acme/shop bravo/shop` would again leak rows once tokens are turned on. |
| Leaving it, and having the check give `--same-tenant` | That asks the same of every user who forks for a trial or an audit. |
| Marking such a fork, and refusing it to tokens that do not cover the parent | It closes the hole, but needs a change of format, and shuts out a tenant's own applications as tokens are turned on. It was not tried. |

**Test.** `tenants/trial_fork_has_another_version`.

**Cost.** The hole is open again for such a fork, if it is later given to another tenant: `tenants/neighbouring_fork_keeps_deleted_rows`.
