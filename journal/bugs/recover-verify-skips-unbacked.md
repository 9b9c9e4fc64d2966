# `recover --verify` does not read a database that the backup lacks

**How it showed.** `backups/recover_verify_skips_unbacked`: a database that was newer than the backup had lost its packs, and
`recover --from BACKUP --verify` exited with 0 without naming it.

**Cause.** `plan_beside` returns before the repair if the backup has no checkpoint of the database.

**Fix.** Still open, and none was tried. The backup could not repair it, but the command should name it. `pagefold verify` does.

**Test.** That script, which is expected to fail.

**Cost.** None.
