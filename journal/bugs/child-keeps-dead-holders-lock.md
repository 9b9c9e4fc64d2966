# A forked child kept a dead holder's lock for 3 s

**Found by** an independent tester of the commit path, on bcdbedd.

**How it showed.** A process forked an idle worker, took the lock, and was killed. The next writer should go on at once. It waited 3 s, and was busy if its timeout was shorter.

**Cause.** The child had inherited the socket and never closed it, so the server saw only silence.

**Fix.** The extension closes its sockets in the child, as `fork` returns. It first checks that each descriptor is still the same socket. The child never used them anyway.
A socket that another thread is connecting at that moment is missed, and so is a child that is made without the C library's `fork`. The lock then lapses as before.

**Test.** `a_forked_child_keeps_none_of_its_parents_sockets`.

**Cost.** Two system calls for each socket, in each forked child.
