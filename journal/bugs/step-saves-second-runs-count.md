# A step saved the count that its second run saw

- **Found by** an independent tester of the fixes.
- **How it showed.** A trigger saved `changes()` as 1, where SQLite and 0.2.0 save 3.
- **Cause.** `run_both_ways` looks for the word only in the statement's text, and saves the second run.
- **Fix.** The schema's text is searched for such a call too, and the step is then refused until foreign keys have been chosen.
- **Test.** `programs/step_saves_second_runs_count`.
- **Cost.** One query of the schema for each statement that runs twice. A call anywhere in the schema refuses such a statement.
