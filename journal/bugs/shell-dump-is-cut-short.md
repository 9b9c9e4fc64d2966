# In an outage the shell's `.dump` gave 12 of 20,000 rows, and exited with 0

**Found by** an independent tester.

**How it showed.** `.dump --data-only` and `.clone` said nothing.

**Cause.** They ignore the result of a step.

**Fix.** By [the rule](../failures-that-are-heard.md), a query that has given a row waits. After any I/O error the shell exits with 1, from a handler of `on_exit`.

**Test.** `programs/shell_dump_is_cut_short`.

**Cost.** An interactive shell that has got over such an error exits with 1 too.
