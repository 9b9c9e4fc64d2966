# A blocked signal killed the program

**Found by** outside readers of 0f4ad6b.

**How it showed.** A program that had blocked `SIGTERM` died of it (`client/thread_takes_blocked_signal`, `programs/blocked_signal_kills_program`).

**Cause.** Our threads blocked nothing, so the kernel gave the signal to one of them.

**Fix.** All are started by `net/background.rs`, with every signal blocked but those of a thread's own faults.

**Test.** `a_signal_that_the_program_has_blocked_waits_for_it`.

**Cost.** None.
