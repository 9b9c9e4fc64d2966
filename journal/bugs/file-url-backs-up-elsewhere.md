# `file:///mnt/backup` was taken for a relative path

**Found by** outside readers of 0f4ad6b.

**How it showed.** `backups/file_url_backs_up_elsewhere`: the backup went to `./file:/mnt/backup`, and exited with 0.

**Cause.** A URL was refused only if it had a host.

**Fix.** `file:` URLs, `host:/path` and an unexpanded `~/` are refused too.

**Test.** `a_place_that_is_not_understood_is_refused`.

**Cost.** Whoever has used such a place, for `--packs` too, has the data in a folder of that name, and must move it or write `./`
before it.
