# In an outage `run` did not count notes that were written by hand

**Found by** an independent tester of the fixes, on 846cb3c. It came with 88ed9bb.

**How it showed.** A machine's notes under a `*` were from `echo moved >FILE`, as our messages advise. In an outage `run` did not start the program there.

**Cause.** It looked only for our own text.

**Fix.** A text also counts if it starts with "moved", or has a `.noted` or `.imported` file beside it. Any other could be a log, and does not.

**Test.** `a_program_starts_in_an_outage_on_notes_that_were_written_by_hand`.

**Cost.** None.
