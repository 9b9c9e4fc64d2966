# A paused server carries out an `undrop` that another has refused (open)

**Found by** a tester, on 13c2a1c7. 0f4ad6b has it too.

**How it shows.** A server is stopped as an `undrop` reaches it. The command asks another, which refuses, since the name is taken. The database that has the name is then dropped.
The first server wakes, and brings the old one back. No data is lost.

**Cause.** A refusal leaves no trace, so [the date in the request](paused-server-gives-name-back.md) still matches the drop.

**Still open, rank 2.** No fix was tried. A refusal would have to change something that the request names, such as the count `undropped/<id>`, which the command would have to list and send.

**Test.** `backups/refused_undrop_is_carried_out`, which is expected to fail.
