# `import` made a private file readable in `/tmp`

**How it showed.** Any user could read the working copy, and Ctrl-C left it there (`programs/import_exposes_private_file`).

**Cause.** Its folder took the umask, and lasted until the import had ended.

**Fix.** The folder is made with mode 0700. It is removed once the copy has been checked, and the pages are read from the open file.
**Still open:** an import that is killed during the check leaves the folder, which is private.

**Test.** `no_other_user_can_read_the_working_copy` and `an_import_that_is_killed_leaves_no_working_copy`.
What is still open is shown by `programs/killed_import_leaves_copy`, which is expected to fail.

**Cost.** None. Look in `/tmp` for a `.tmp*/copy` that an earlier import has left.
