# A paused server carries out an `undrop` that another has refused

**Found by** a tester, on 13c2a1c7. 0f4ad6b has it too.

**How it shows.** A server is stopped as an `undrop` reaches it. The command asks another, which refuses, since the name is taken. The database that has the name is then dropped.
The first server wakes, and brings the old one back. No data is lost.

**Cause.** A refusal leaves no trace, so [the date in the request](paused-server-gives-name-back.md) still matches the drop.

**Fix.** [A refusal raises the name's count](../name-counts.md), which the request gives.

**Test.** `an_undrop_that_was_refused_is_not_carried_out_once_the_name_is_free`.
