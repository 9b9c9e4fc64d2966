# A deferred `BEGIN IMMEDIATE` hid an outage, and let a backup in

**Found by** two independent tests.

**How it showed.** From a process's 33rd transaction on, `BEGIN IMMEDIATE; ROLLBACK` succeeded with the server dead. And a backup into that transaction replaced the database at once, whatever came next.

**Cause.** [The statement was run as a plain `BEGIN`](../deferred-begin.md), so it asked nothing and opened no file.

**Fix.** It is no longer deferred. Nothing else can fail a statement that has already succeeded.

**Test.** `begin_immediate::it_fails_in_an_outage_though_nothing_follows_it` and `no_backup_can_be_made_into_its_transaction`.

**Cost.** One more round trip for most such transactions. When it was built, deferring took a lone writer from 99 to 116 commits a second, with 1 ms on every link. That was not measured again.
