# After two disasters, `recover` fails for a database that is not missing (open)

**Found by** an independent tester of operations, on be8351f.

**How it showed.** A parent was dropped for good while its fork lived. The pack store was lost and repaired from a backup, and later the commit store was lost and recovered in place.
Once the fork was dropped for good, every `recover` said that a database was missing, and released nothing. Nothing is lost.

**Cause.** The repair puts back the parent's packs, but not its tombstone. When no checkpoint names those packs any more, they look like a database that has lost its checkpoints.

**Still open, rank 3.** No fix was tried. To pass over such a folder would hide a real loss, and let `--release` delete what is left of it.
Left to try: have the repair store a tombstone for a parent that is gone, if it can be sure of that.

**Test.** `backups/release_fails_for_ever`, which is expected to fail.

**Cost.** None.
