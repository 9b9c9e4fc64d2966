# Three safeguards give busy errors where nothing was at stake

**How it showed.** A `BEGIN IMMEDIATE` that only reads an attached database is busy at `COMMIT` (`programs/attached_reader_is_busy`). It does not show on 0f4ad6b.
The other two are fixed: [a timer's write in Node](node-retry-drops-other-request.md), and [a request's second connection](stray-commit-blocks-second-connection.md).

**Cause.** It is the price of a fix that can't tell the harmless case from the other: of a conflict that was reported as an interruption.

**Fix.** Still open, and nothing has been tried. That fix is kept, since the bug that it cures is worse.

**Test.** That one, in `tests/known-bugs`, which is expected to fail.

**Cost.** Nothing is lost.
