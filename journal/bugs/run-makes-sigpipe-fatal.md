# `pagefold run` made an ignored SIGPIPE fatal

**Found by** outside readers of 0f4ad6b.

**How it showed.** A service that systemd starts with that signal ignored died at its first write to a closed pipe (`programs/run_makes_sigpipe_fatal`).

**Cause.** Rust's runtime ignores the signal before `main`, and resets it for any program that it runs. It also opens standard streams that are closed.

**Fix.** Both are noted before the runtime starts, and put back for the program. The descriptors that lock local files are numbered from 900.

**Test.** `the_program_starts_with_the_signals_and_descriptors_that_it_would_have_had`.

**Cost.** None.
