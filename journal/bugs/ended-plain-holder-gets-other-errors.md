# In plain mode, an ended holder that had written to FTS5 got other codes

**Found by** an independent tester of the [names for holds](../names-for-holds.md).

**How it showed.** Its next write got `SQLITE_READONLY`, with nothing in `pagefold_error`, and its `COMMIT` a plain `SQLITE_ERROR`. Nothing was saved.

**Cause.** In plain mode only an interruption gives `SQLITE_INTERRUPT`. None was made beside another running statement, where it would last, and FTS5 keeps a blob open.

**Fix.** An ended holder is interrupted beside blobs too, since the rollback closes that of FTS5. `pagefold_error` always has the reason. Beside a cursor the codes
are still wrong: an interruption would fail each later statement until that is closed, which is worse.

**Test.** `tests/scenarios/servers/ended_plain_holder_gets_other_errors.py`. What is left is in `tests/known-bugs/programs/ended_plain_cursor_gets_other_errors.py`.

**Cost.** In plain mode, an ended holder with a blob of its own open is interrupted until it closes that.
