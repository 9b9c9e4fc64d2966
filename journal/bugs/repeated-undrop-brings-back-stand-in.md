# A repeated `undrop --replace` brought back what it had replaced

**Found by** an independent test of the operator's commands.

**How it showed.** It failed between its steps, and the second run succeeded with the stand-in.

**Cause.** The stand-in was by then the last drop.

**Fix.** It asks for `--id` if the log's last `undrop` of the name was for another database, and is not done. If only the last answer is lost, a repeat still swaps the two back, as it is meant to after a success. The error gives the `--id` that avoids that.

**Test.** `an_undrop_that_is_run_again_does_not_bring_back_what_it_has_replaced`.

**Cost.** With several drops of a name it reads the log.
