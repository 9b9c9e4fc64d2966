# A loop that copies an old value overwrites another's commit (open)

**Found by** a review of [the fix for rows that are read again](loop-reads-row-again-and-overwrites.md).

**How it shows.** Inside Django's `iterator()`, `other = get(pk=it.pk); other.n = it.n + 1; other.save()` writes 101 over another's 150. So does
`bulk_create(update_conflicts=True)` of objects that have no key.

**Cause.** An object that came from the database, and is not the loop's, is trusted. An upsert in bulk is compared only by its objects' keys.

**Why it is open.** `other.n = it.n + 1` looks the same as `other.n += 1`. Refusing both would refuse `select_for_update().get()` and `save()`, which is Django's own advice for such a loop.
An upsert's row could be looked up by its unique fields. That has not been tried.

**Test.** `packages/loop_copies_old_value_and_overwrites`, which is expected to fail.
