# A program that looked for a file in an outage could not be stopped

**Found by** a review of the journal.

**How it showed.** Python's `os.path.exists` went on waiting after Ctrl-C or a handled SIGTERM.

**Cause.** The handler only sets a flag, and the call does not return until the cluster answers.

**Fix.** During that wait the thread takes both signals, and they end the process.

**Test.** `a_signal_that_the_program_handles_ends_that_wait_with_no_answer`.

**Cost.** The program's own handler does not run then.

A signal that another thread takes still goes to the handler. The wait keeps having no limit, since programs take any error for a missing file. So does that of an unheard
reset, which has no way to report a failure.
