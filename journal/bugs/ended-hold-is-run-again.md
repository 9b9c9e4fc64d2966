# A transaction whose hold had been ended was run again, and saved

**Found by** an independent tester of 67125d3.

**How it showed.** After `pagefold locks --end` had succeeded, the extension ran a lone `DELETE` again (`commit/ended_statement_runs_again_and_is_saved`), `migrate` its step
(`commit/migrate_repeats_ended_step`) and the gateway its batch (`commit/gateway_repeats_ended_batch`). Each was saved with no error.

**Cause.** The end was an `Error::Busy`, which means "run it again".

**Fix.** It is `Error::Ended`, and `SQLITE_INTERRUPT`. Every retry of ours, in the packages too, matches only conflicts and busy errors, so none had to learn of it.

**Test.** `tests/scenarios/servers/ended_holder_is_not_run_again.py`. All three parts fail on 67125d3.

**Cost.** A program that retried an ended transaction as a busy one now gets an error that it may not expect.
