# A repeated `drop --forever` destroyed an earlier database of that name

**Found by** an independent test of the operator's commands.

**How it showed.** The first run erased a stand-in, and its answer was lost. The second erased the real, dropped database.

**Cause.** With no holder of the name, the command took its only dropped database.

**Fix.** It asks for `--id` if the cluster's log has the erasure of a later holder. That goes by the servers' dates.

**Test.** `an_erasure_that_is_run_again_spares_an_earlier_database_of_that_name`.

**Cost.** It reads the log since the drop.
