# A follower's replaced copy passed for a drop

**Found by** an independent test of the operator's tools.

**How it showed.** After `follow` had copied a database afresh, a feed on the follower printed `dropped` for it. After a promotion, `undrop --replace` put the old copy in service in place of the database that had really been dropped.
A second `recover --from` took the old copy, which the first had brought back as dropped, for the database, and put the live history beside its name.

**Cause.** A copy that makes way is kept, listed and logged as a dropped database.

**Fix.** The log calls that `replace`, and the feed takes neither it nor the deletion of a dropped database by its id for a drop. `undrop` takes a copy that was created when the live database was only with `--id`. A recovery joins twins as its first run did.
A test of the fix found that a copy which `--replace-diverged` removes was called replaced too (`regions/feed_never_hears_of_removed_copy`). That is a drop again.
Deleting the old copy at once was turned down: it may have commits that the source has lost.

**Test.** `regions/feed_calls_replaced_copy_dropped`, `regions/replaced_copy_takes_place_in_recovery` and `regions/undrop_takes_replaced_copy`, which failed before.
