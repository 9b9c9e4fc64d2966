# `migrate` missed nine undo headings, and one tie of numbers

**Found by** an independent test of the tenant tools.

**How it showed.** SQL under `-- Rollback plan:` or `-- Migration 002 DOWN` was run. So were `2_2fa.sql` and `2_3ds.sql`.

**Cause.** A heading's other words had to be on a short list. A digit after the number always counted as a part of it.

**Fix.** Numbers and more words count as adding nothing, and a file's name is a heading. This is still a list: SQL alone can't show that its author meant a half not to run, so that known issue stays.

**Test.** `tests/scenarios/tenants/undo_half_runs_under_english_heading.py` and `tests/scenarios/tenants/two_steps_with_one_number_are_run.py`, which failed before.

**Cost.** More comments are refused.
