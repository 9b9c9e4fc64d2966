# A thread with a very small stack crashes as it opens a database (partly open)

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** After Python's `threading.stack_size(32768)`, `connect` ended the process with `SIGSEGV`. A local file works.

**Cause.** The open runs on the caller's stack. `Wire::read` had a buffer of 16 KB there, even without TLS. And a wire held its TLS session inline, so each function that passed one on kept copies.

**Fix.** Both are on the heap. A release build now opens and writes with 32 KB, where it needed 40.

With TLS it still needed 56 KB. So a thread that has under 64 KB left now has a new thread shake hands, and waits for that to end (`net/stack.rs`). All others shake hands themselves, as before.

**What was rejected.** The first form simply joined that thread. It hung for ever when a library's constructor opened a database on a stack of 56 to 80 KB, which had worked:
no thread gets to its work while `dlopen` runs. So the caller now takes the work back if it has not been taken in 2 s.
An independent tester found that 2 MB of thread-local data left the new thread less stack than its caller, and that a pause of the process could use up the 2 s.
So such a thread leaves the work, and the wait is in steps. The second was shown only by aimed pauses, of which 40 in 60 crashed before and none of 180 after.

**Still open** (`programs/tiny_stack_crashes`). A caller that can start no thread, as in such a constructor, still needs 56 KB. So does a coroutine, whose stack can't be measured, and a main thread without `/proc`. A stack of 24 KB or less crashes even without TLS, though a local file works.

**Test.** `a_thread_with_a_small_stack_opens_and_writes_a_database`, `a_thread_with_a_small_stack_writes_over_tls_before_and_after_a_fork`, `a_program_with_much_thread_local_data_…` and
`a_librarys_constructor_opens_a_database_over_tls_on_a_small_stack`. By hand, a release build with stacks of 32 to 256 KB: a host's name, the system's authorities, a wrong authority,
forks, closed descriptors, eight threads at once, and a signal every millisecond.

**Cost.** One allocation for each read under TLS. Each handshake asks for the bounds of the stack, and on a small one starts a thread. In a constructor on a small stack, it waits 2 s.
