# A recovery under a date that was behind the last commit used version numbers twice

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** A database was recovered while the date was an hour ahead, and recovered again within that hour. A version that was lost then opened with other rows,
and `verify --all` said that the history had been rewritten.

**Cause.** A recovery takes its time as its version, which is above all lost ones only if the date is past them. Here it went on a microsecond after the last commit, with the first lost number.

**Fix.** If the date is behind the checkpoint, the recovery leaps: by as much as it is behind, 10 s at most, and by up to as much again, which its random id decides.
That clears up to ten million lost commits. Nobody can know the lost numbers, so two such recoveries from one checkpoint are kept apart only by chance: with the full leap and a thousand commits each, they overlap once in 5,000 times.

An independent tester broke the first form of this fix (80725ce0). It measured from the last commit, so an idle database made no leap under a date between that and its backup.

**Test.** `a_recovery_before_the_date_of_an_earlier_one_uses_no_version_twice` and `recoveries_of_an_idle_database_before_the_date_of_its_backup_use_no_version_twice`.

**Cost.** Such a recovery, and the commits just after it, are dated up to 20 s further ahead. Nothing changes if the date is past the checkpoint.

**Why chance stays (K97).** Two clusters that share no store, start from one checkpoint and have the same wrong date have the same inputs. Only a random choice can set them apart, and a backup may be read-only, so it can't keep a count for them. A longer leap would lower the odds, but a version is never above its time, so it would date commits further ahead.
