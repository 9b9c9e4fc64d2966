# `integrity_check` reports a busy error as a finding

**How it showed.** On SQLite 3.44, beside a cursor that has stayed open across a commit that another came before, the pragma gives the row "unable to validate the
inverted index for FTS5 table …: database is locked". The database is sound. The same steps give "ok" on 0f4ad6b.

**Cause.** Further reads beside such a cursor are busy, and FTS5 turns the error of its own statement into a finding.

**Fix.** Still open. Nothing has been tried.

**Test.** `client/integrity_check_gives_busy_as_row`, which is expected to fail.

**Cost.** None, as nothing has changed.
