# Beside a backlog, a slow transaction that retried on new connections took 64 attempts

**Found** by an independent tester, in [the hasty rule](../passing-sooner.md), before any release had it.

**How it showed.** 32 writers queued for one row, and 32 inserted with exact ids. A transaction paused for 0.1 s after its `INSERT`, and retried on new connections, while another thread of its process kept committing. It took 64 attempts, where 0.2.0 takes three or four.

**Cause.** A process was spared after six passes in a row, but any of its commits began that count again. Its author had seen this case and judged it rare. Any threaded web server has it.

**Fix.** The owner counts a process's writers that were passed and then neither committed nor said that they were trying again. After four, the process is treated as in calm for as long as it is connected.

**Test.** `beside_a_backlog_even_retries_are_passed_but_a_slow_writer_still_gets_through`, in `crates/sequencer`.

**Cost.** The tester's transaction now takes seven or eight attempts, which is twice as many as under 0.2.0. A process that gives up after a loss is no longer passed in haste.
