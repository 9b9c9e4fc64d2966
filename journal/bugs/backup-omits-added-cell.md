# A backup through a server that had not heard of a cell left that cell out

**Found by** outside readers of 0f4ad6b, who suspected it from the code. The developers confirmed it.

**How it showed.** From reading.

**Cause.** A server listed the databases of only those groups whose packs it could find.

**Fix.** It reports such a group as it does one that is down, so the backup takes the rest, names the group, and fails.

**Test.** `a_backup_through_a_server_that_has_not_heard_of_a_cell_says_what_it_lacks`.

**Cost.** None.
