# `query` skipped a database that `recover` had left out

**Found by** a reading of the code. An independent test of regions found the two false errors, which came from the fix that began to keep names.

| how it showed | cause | fix | test in `regions/` |
| --- | --- | --- | --- |
| `query '*'` succeeded without a database that had no readable checkpoint, or two histories. Its name could be created, empty. | Only a database with a plan had its name kept. | These have theirs kept too. | `query_skips_what_recovery_left_out` |
| After a failed recovery, a database that the next backup had as dropped stayed lost, and failed `backup` and `undrop`. | A kept name yielded only to a live database. | It also yields to a dropped one, unless it is kept for a later database. | `failed_recovery_keeps_name_of_dropped` |
| A dry run then said that a database would not be recovered. | It looked whether the name had yielded. | It asks whether the name would. | `dry_run_fails_after_failed_recovery` |

**Cost.** Such a name fails each `backup` until it is recovered, or given up with `drop --forever`. If no checkpoint, watermark or record of a run can be read, nothing knows the name, and only `recover` tells of that database.
