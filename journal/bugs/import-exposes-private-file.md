# `import` made a private file readable in `/tmp`

**Found by** outside readers of 0f4ad6b.

**How it showed.** Any user could read the working copy, and Ctrl-C left it there (`programs/import_exposes_private_file`).

**Cause.** Its folder took the umask, and lasted until the import had ended.

**Fix.** The folder is made with mode 0700. It is removed once the copy has been checked, and the pages are read from the open file.
An import that was killed during the check still left it (`programs/killed_import_leaves_copy`). So it is locked while its import lives, and each import
removes those of the same user that nobody has locked.

**Test.** `no_other_user_can_read_the_working_copy`, `an_import_that_is_killed_leaves_no_working_copy` and
`an_import_removes_the_working_copy_of_one_that_was_killed_and_no_other`.

**Cost.** Each import lists `TMPDIR`. Look in `/tmp` for a `.tmp*/copy` that an import of 0f4ad6b has left.
