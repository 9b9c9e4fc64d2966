# The extension closed one of a daemon's files

**Found by** outside readers of 0f4ad6b.

**How it showed.** A program closed its database and then all its descriptors. At the next open the extension used and closed whatever had its
socket's number (`programs/closed_descriptors_are_reused`).

**Cause.** Sockets outlive connections, and were known only by their numbers.

**Fix.** A socket is used or closed only while its descriptor has the same inode (`net/socket.rs`). Otherwise the link counts as broken, and another
is made.

**Test.** `descriptors_that_the_program_has_closed_are_neither_used_nor_closed_again`.

**Cost.** One `fstat` for each read and write of a socket.
