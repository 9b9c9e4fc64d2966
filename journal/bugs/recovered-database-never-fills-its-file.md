# After a recovery, the file of current pages was filled for ever

**Found by** an independent tester.

**How it showed.** The file held no page that had changed since the recovery, and the server wrote it again and again.

**Cause.** Versions leap to the microseconds since 1970, and the file's table had 48 bits for one.

**Fix.** It has 64.

**Test.** `load/recovered_database_never_fills_its_file`.

**Cost.** See [the file's other bug](newest-pages-never-enter-the-file.md).
