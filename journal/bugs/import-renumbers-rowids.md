# `import` gave new rowids to a file with `auto_vacuum`

**Found by** outside readers of 0f4ad6b.

**How it showed.** A full-text search returned other rows after the import (`programs/import_renumbers_rowids`).

**Cause.** The working copy lost its pointer maps by a plain `VACUUM`, which renumbers a table that has no index and no `INTEGER PRIMARY KEY`.

**Fix.** `VACUUM INTO`, which keeps rowids.

**Test.** `import_changes_no_rowid`.

**Cost.** None. An operator who has imported such a file should compare it with the original, and rebuild whatever refers to rowids.
