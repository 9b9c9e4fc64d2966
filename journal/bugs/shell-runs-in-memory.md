# After a failed `.open` the shell's script ran in memory, and exited with 0

**Found by** an independent tester.

**How it showed.** The manual's example printed its answer while the cluster was out of reach.

**Cause.** The shell goes on with a database in memory, whatever `-bail` says.

**Fix.** It exits with 1 once an open of ours has failed. The script still runs, since nothing of ours is called again.

**Test.** `programs/shell_example_runs_in_memory`.

**Cost.** None that we know.
