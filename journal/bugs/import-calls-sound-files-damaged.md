# `import` called sound files damaged

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** It refused files with the application's own tokenizer, a `WITHOUT ROWID` key with its own collation, a generated column from its own function, an index on `round(x, 2)`,
or a full-text table that lags behind its content. There was no other way to import them.

**Cause.** `integrity_check` and `quick_check` compute stored values again. The built-in SQLite lacks the application's code, and rounds otherwise than older releases.

**Fix.** If the check fails, it is run again with stand-ins for what is missing, and without the full-text modules. Findings about computed values are passed over, and any other still refuses the file:
a broken tree or record, an index with too few entries, a plain index that differs from its table. That last check used to be skipped in a file with an unknown function.

**Test.** `import_tells_what_only_the_application_can_compute_from_damage`.

**Cost.** A wrong key in an index on an expression, or wrong words in a full-text index, are imported as they are, at most with a warning.
