# A thread with a very small stack crashes as it opens a database

**Found by** an independent tester of the clients, on be8351f.

**How it shows.** After Python's `threading.stack_size(32768)`, `connect` ends the process with `SIGSEGV`. A local file works. So does Pagefold's release build with 40 KB, without TLS.

**Cause.** The open runs on the caller's stack. The largest frame in a release build is `Wire::read`, with a buffer of 16 KB. Several others have 4 to 7 KB.

**Tried.** With that buffer on the heap, the build that the tests use still ran out of stack, earlier, in `Wire::open`. So no test could hold the gain, and the change was left out.
A cure must run the extension on a stack of its own, or shrink each of those frames. That was not tried.

**Still open:** `programs/small_stack_crashes`, which is expected to fail.
