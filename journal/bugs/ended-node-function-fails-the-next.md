# In Node, a function that caught the end of its hold failed the next transaction too

**Found by** an independent tester of the [names for holds](../names-for-holds.md).

**How it showed.** Its `COMMIT` failed, as it should, and so did the connection's next `pagefold.transaction`.

**Cause.** The extension repeats a failed `COMMIT`'s error until the program shows that it has heard. This one left no transaction open, so the package sent no `ROLLBACK`.

**Fix.** The package then runs `PRAGMA pagefold_error`, which shows the same.

**Test.** `tests/scenarios/packages/ended_node_function_fails_the_next.py`.

**Cost.** One pragma after such a failure.
