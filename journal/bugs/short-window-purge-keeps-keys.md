# With a short window, a purge succeeded though deleted integer keys were left

**Found by** an independent tester: `operator/short_window_purge_keeps_keys`.

**How it showed.** Beside steady deletions, the version at the time that the purge printed had the keys of about 100 rows that were gone by then.

**Cause.** For a window of up to 10 s the purge never looked at what was left. Nor did it in a follower, for any window.

**Fix.** [One check after the last step](../working-copies.md#integer-keys), in both regions.

**Test.** `erasure/short_window_purge_keeps_keys`, which fails on 0.2.0.

**Cost.** Beside steady deletions such a purge fails without `--daily`, as one with a longer window did. It reads the tables once more, and in the follower too.
