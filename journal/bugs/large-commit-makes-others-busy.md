# A large commit makes the open transactions of other tables busy

**Found by** an independent tester of the servers, on bd96986. 0f4ad6b has it too.

**How it showed.** One connection updated a row and stayed open, and another inserted 3 MB into a second table. The first `COMMIT` was busy: "another transaction changed the schema or the
file's header first". An insert of 1 MB does it too, and one of 800 KB does not. The documents said only that writers wait for a very large transaction.

**Cause**, from reading the code. SQLite writes page 1 in every commit. A small commit leaves it out unless more than its counters have changed. One that is staged in batches sends all that
was written (`Plan::parcel`), and every transaction has read page 1.

**Fix.** A staged commit leaves page 1 out too. The serial replay now has such commits beside other writers.

**Test.** `a_staged_commit_leaves_the_open_writers_of_other_tables_alone`.
