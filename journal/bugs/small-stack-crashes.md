# A thread with a very small stack crashes as it opens a database (partly open)

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** After Python's `threading.stack_size(32768)`, `connect` ended the process with `SIGSEGV`. A local file works.

**Cause.** The open runs on the caller's stack. `Wire::read` had a buffer of 16 KB there, even without TLS. And a wire held its TLS session inline, so each function that passed one on kept copies.

**Fix.** Both are on the heap. A release build now opens and writes with 32 KB, where it needed 40.

**Still open, with TLS.** A release build then needs 56 KB, where it needed 64. A cure must run the handshake on a stack of its own. That was not tried.

**Test.** `a_thread_with_a_small_stack_opens_and_writes_a_database`. `programs/small_stack_crashes` now uses TLS, and is expected to fail.

**Cost.** One allocation for each read under TLS.
