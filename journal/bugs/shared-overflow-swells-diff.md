# Rows that share their overflow pages made `diff` take memory without bound

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A writer committed two versions of a table `WITHOUT ROWID`, each of 4,700 rows whose keys all went on in one chain of
800 KB. `diff` passed 1.2 GB in seconds, for a file of under 6 MB.

**Cause.** Each row was read by itself, and a key is kept until its other version is found.

**Fix.** A table whose rows claim more overflow pages than its version has in use is malformed. So the work for a table is bounded by the
size of the file. Many tables that name one tree are [bounded too](crafted-file-stalls-diff-and-blame.md).

**Test.** `hostile::rows_that_share_their_overflow_pages_cannot_make_diff_read_more_than_the_file_has`, in `tests/tests/security`.

**Cost.** None.
