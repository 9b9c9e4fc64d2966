# Beside a migration, a write to an attached database starved, and others were busy early

**Found by** the [check of the promises](../promise-check.md), on 1c80c4c. The [pauses between tries](write-beside-migration-gives-schema-error.md) had caused both.

**How it showed.** While the schema changed every 0.3 s, a write to a database that was attached to `:memory:` was busy time after time. Beside a migration of 3 s, a write
with a timeout of 5 s was busy after 1.4 s.

**Cause.** At every try the busy handler had to allow all the time so far. Where the connection's own VFS is not Pagefold's, the handler really sleeps for that long. The write has been
prepared by then, so every try was stale. And a pause that the handler did not allow in full was not taken at all.

**Fix.** The handler is asked only at every other try, and the next goes at once. A write pauses for as much as is allowed, less what the handler has slept, and is busy only when nothing is left.

At first a try that went at once had a whole new timeout. An independent tester of the commit path saw a write wait 2.7 times its own. If such a try has to wait, the time so far is now taken out of the sleep that
the handler asks for. That [does not help](schema-changes-outlast-busy-timeout.md) where it really sleeps.

**Test.** `a_write_catches_up_though_the_schema_changes_whenever_its_busy_handler_sleeps` and `a_write_that_keeps_finding_a_new_schema_is_not_busy_before_its_timeout_is_over`.

**Cost.** A write that ends up busy has waited longer, and made up to two more tries. In an attached database, with a timeout of 2 s and steps of 1.8 s, that is 11.2 s where it was 9.5 s.
