# A database that was just over `--max-history-size` took no commit ever again

**How it showed.** A database had 17 MB of rows and a limit of 20 MB. Small updates took its packs over that. All of their history expired, `gc` freed nothing, and even a `DELETE` was refused.

**Found by** an independent tester of the cluster, on bcdbedd.

**Cause.** Collection waits until the garbage is a fifth of what is needed, and the limit let no more garbage be made.

**Fix.** While commits are being refused for that limit, collection takes whatever has expired. The window and holds are as they were.

**Test.** `and_takes_them_again_once_its_history_has_expired_however_little_that_frees`, in `tests/tests/security/limits.rs`.

**Cost.** A database that stays at its limit is rewritten whole each time that it is refused and more has expired.
