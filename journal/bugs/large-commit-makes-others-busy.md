# A large commit makes the open transactions of other tables busy

**Found by** an independent tester of the servers, on bd96986. 0f4ad6b has it too.

**How it showed.** One connection updated a row and stayed open, and another inserted 3 MB into a second table. The first `COMMIT` was busy: "another transaction changed the schema or the
file's header first". An insert of 1 MB does it too, and one of 800 KB does not. The documents said only that writers wait for a very large transaction.

**Cause**, from reading the code. SQLite writes page 1 in every commit. A small commit leaves it out unless more than its counters have changed. One that is staged in batches sends all that
was written (`Plan::parcel`), and every transaction has read page 1.

**Still open** (`client/large_commit_makes_others_busy`). Leaving page 1 out is a small change, but was not tried. Today that page ends every transaction that began before a staged commit,
so validation against one has hardly been exercised, and a mistake there would save a wrong result in place of a busy error. Nothing is lost, and the transaction can be run again.
