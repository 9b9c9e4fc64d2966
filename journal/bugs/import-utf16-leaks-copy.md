# `import` failed for a UTF-16 file with `auto_vacuum`, and left a copy that anyone could read

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** "No such file or directory", and the whole database lay in the working folder under a strange name. No release had this.

**Cause.** The path for `VACUUM INTO` was bound as a blob and cast to text, which reads it in the database's encoding.

**Fix.** It is bound as text.

**Test.** `import_takes_a_file_in_utf16_with_auto_vacuum_and_leaves_no_copy`.

**Cost.** None.
