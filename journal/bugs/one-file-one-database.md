# A listed file was not one database

**Found by** outside readers of 0f4ad6b.

**How it showed.** With `shop.db=shop`, `.backup backups/shop.db` overwrote the live database (`programs/backup_overwrites_live_database`).
A path with `..` or a link opened a new, empty one (`programs/path_spelling_splits_database`). A name with U+2215 in it opened another
folder's (`programs/file_name_reaches_other_tenant`).

**Cause.** A pattern with no folder matched in every folder. A path was matched as it was spelled. The name that resulted went through the
alias for SQLite, which gives U+2215 and `~1` a meaning, before it was checked.

**Fix.** A path is resolved and then matched, and the name is checked before it becomes an alias. A pattern with no folder is for the one in which
`pagefold run` was started. Two kinds of file that used to match could now have become local in silence, so they are refused with the pattern to write:
one of the same name elsewhere, while the listed one has no note; and the target of a link out of a pattern, unless its note names that database.

**Test.** The first five in `tests/tests/sqlite/listed_files.rs`.

**Cost.** An operator who listed only the name of a file in another folder, as the line for Rails did, must give its whole path. Whatever a program wrote
through another spelling is still in the database that it made, such as `tenants/current`; `pagefold list` shows those. An open takes a few more `readlink` calls, not measured.
