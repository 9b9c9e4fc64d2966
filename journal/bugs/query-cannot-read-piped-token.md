# `query` could not read a token from a pipe

**Found by** an independent test of the tenant tools.

**How it showed.** It failed with `PAGEFOLD_TOKEN_FILE=/dev/stdin`, where `list` worked.

**Cause.** Each database's process opened that path again. So did those of `sql` and `migrate`.

**Fix.** Unless it is an ordinary file, they get the token in their environment.

**Test.** `tenants/query_cannot_read_piped_token`.
