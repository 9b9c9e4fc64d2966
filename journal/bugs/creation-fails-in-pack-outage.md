# A server's first creation failed while the pack store was down

**Found by** an independent tester of the stores, on 2c59ea9. No release had this.

**How it showed.** After a restart, with the pack store hung, creating a database failed after 20 s.

**Cause.** Since [that fix](cold-copy-has-wrong-names.md), a server reads the pack store's names before its first creation under each lease, and waited for them without end.

**Fix.** If the catalog has had those names before, the server goes on without them once the pack store has given only errors, or no answer, for 5 s. A creation
that comes 10 s later or more tries again. A store that is slow but answers is waited for.

**Test.** `the_first_creation_under_a_lease_goes_on_in_an_outage_and_a_later_one_reads_the_names`.

**Cost.** In such an outage some creations take 5 s. `backups/cold_copy_and_cell_down` is wider: an outage of the database's own cell is enough.
