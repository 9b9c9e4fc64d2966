# A log that was not being read stopped the server by halves

**Found by** an independent tester who followed up leads from reading the code.

**How it showed.** With standard error on a pipe that nobody read, as when journald stalls, a removed key's token still committed 15 s later. Of two servers, that one hung at its
first takeover but kept its lease, and half of the writes failed.

**Cause.** Whichever thread logged a line also wrote it, and blocked there.

**Fix.** One thread writes the log, from a queue of 4 MB. Whoever logs waits up to 250 ms for the line to be written, so a sound log still has every line when the process is killed.
Once such a wait has run out, nobody waits until the log has caught up. Lines that find the queue full are counted, and the log is told. An exit, or a panic that ends the process,
waits up to 10 s for the rest.

**Test.** `a_server_whose_log_is_not_read_carries_on_and_writes_it_before_it_ends`.

**Cost.** Two switches of threads for each line. A long stall loses lines. A panic's own message, and the error with which a process ends, still go straight to standard error.
