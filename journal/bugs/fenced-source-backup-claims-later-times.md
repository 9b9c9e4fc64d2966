# The backup of a fenced source claimed times after the promotion

**Found by** an independent test of the operator's commands.

**How it showed.** `backup` succeeded, and its recovered copy answered `at=` with an old state.

**Cause.** A loan was closed at the present, whatever the ties said.

**Fix.** A loan obeys the same limit as `at=`. `backup` copies what there is and fails, also for a source that is in doubt. Refusing at once would have kept an operator from saving what only the old region has.

At first it copied to any place. The seeded walk in `regions/walk.rs` then showed that this brought back what the new region had dropped, so it refuses a place with a complete backup.

**Test.** `the_backup_of_a_fenced_source_fails_and_claims_no_later_time`.

**Cost.** One more request for each backup.
