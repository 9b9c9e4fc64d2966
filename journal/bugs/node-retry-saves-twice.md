# In Node, what was left of a lost attempt wrote beside its repeat

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/node_retry_saves_twice`: one branch of a `Promise.all` lost, while the other waited on a shared socket. Both copies of
that branch then saved a payment. A statement whose `run` was bound before the first `retry()` was not watched at all, so its write was repeated too.

**Cause.** `retry` took an attempt for ended once its own timers and sockets had, and let later statements of it run as nobody's. It wrapped the
driver only at its first call.

**Fix.** An attempt that is repeated is abandoned. Its writes, commits and `noteEffects()` throw, its transaction is rolled back, and nobody can write
in that meanwhile. Uncaught, that error is a warning. `retry` still waits for the attempt's own timers and sockets, and passes the error on if they
stay, since they may serve other requests too. The one exception is the timer of Knex's pool, which is known by its name in the stack. The driver is
wrapped as the package is loaded.

**Test.** In `tests/tests/clients/package.js`: "what is left of a lost attempt saves nothing" and the test of Knex with a cold pool, both as they were
before 4a00a29; the two tests after the first; and the bound statement in "a handler is not run again once it has committed".

**Cost.** Every statement of better-sqlite3 is watched, even with no `retry`. The first refusal wraps `process.emit`. Speed was not measured.
