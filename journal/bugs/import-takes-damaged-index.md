# `import` took a damaged computed or full-text index

**Found by** an independent test of the operator's tools.

**How it showed.** The import succeeded with a warning, and queries missed a row.

**Cause.** A sound index that another release has computed gives the same finding, so [every finding there was only a doubt](../tools-do-not-guess.md).

**Fix.** An index that can be checked, and that neither the built-in nor the system's SQLite finds sound, is refused. Only the operator can ask the application's, and says so by `--trust-indexes`.

**Test.** `tenants/import_takes_damaged_computed_index`.

**Cost.** A sound file from a third release needs that flag if the releases round one of its keys differently.
