# `import` calls some sound files damaged (partly open)

**Found by** an independent tester of the operator's tools, on bcdbedd. Another broke the first fix, 9dde361.

**How it showed.** It refused files with an index on `round(x, 2)`, the application's own tokenizer, a `WITHOUT ROWID` key with its own collation, a generated column from its own function,
or a full-text table that lags behind its content.

**Cause.** `integrity_check` and `quick_check` compute stored values again. The built-in SQLite lacks the application's code, and rounds otherwise than older releases.

**Tried.** 9dde361 passed over each finding about a value that might be computed. True damage gives the same findings, so it imported files with a wrong key in a partial index, or
with an unreadable full-text index. That was worse, and is undone.

**Fix.** If the only findings are about index keys, the system's SQLite checks the whole file too, and must say `ok`.

**Tests.** `import_refuses_a_wrong_key_in_any_index_but_takes_those_that_the_systems_sqlite_computes`, `import_refuses_a_damaged_full_text_index`.

**Cost.** Such a file is checked twice more.

**Still open.** The other forms (`backups/import_refuses_sound_file`). The system's SQLite lacks the application's code too, and 3.40 does not check full-text indexes, so its `ok` proves nothing there.
For the same lack, no index is compared with its table if one needs the application's function or collation, so a damaged one can pass. No script shows that.
