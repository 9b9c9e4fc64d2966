# A fork that was made without a token kept deleted rows, and a cleared one was not in its parent's log

**Found by** an independent test of tenants.

| how it showed | cause | fix |
| --- | --- | --- |
| Once tokens were turned on, a fork's tenant could export what the parent had deleted. | `fork` cleared only if it had a token. | It always does, unless it is given `--same-tenant`. That was later [narrowed](trial-fork-has-another-version.md). |
| The parent's log named only the fork in between, and a token with room for one database could not fork. | The server took the two forks for unrelated. | The second is logged under the parent's name, and has room for one more. |

**What is left.** A fork by an earlier command is not cleared (`tenants/old_command_forks_deleted_rows`). That takes SQLite, which neither the server's crate nor the client's has, and a server that refused such forks would stop that release's `migrate --dry-run` too.
The one crate for applications, `pagefold-sqlite`, can't fork. The call in the command's own client crate is now `Admin::fork_for_same_tenant`, so that nobody takes it for the other kind.

**Tests.** `tenants/tokenless_fork_keeps_deleted_rows` and `tenants/fork_is_not_in_parents_log`. Three tests of what an exact fork shares now give `--same-tenant`.

**Cost.** Every fork has [the costs](fork-gives-tenant-deleted-rows.md) that one with a token had. A cleared fork has another digest than the version that it came from, and a follower copies it whole.
