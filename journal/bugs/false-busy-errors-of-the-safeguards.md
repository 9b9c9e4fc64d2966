# Three safeguards give busy errors where nothing was at stake

**How it showed.** A timer's write in Node is refused beside a request's transaction (`programs/node_timer_is_refused`). After a background commit, a
request's lock keeps out its own second connection (`programs/stray_commit_blocks_second_connection`). A `BEGIN IMMEDIATE` that only reads an attached
database is busy at `COMMIT` (`programs/attached_reader_is_busy`). None shows on 0f4ad6b.

**Cause.** Each is the price of a fix that can't tell the harmless case from the other: of a write that was lost with another's transaction, of a
request that was left half done, and of a conflict that was reported as an interruption.

**Fix.** Still open, and nothing has been tried. The fixes are kept, since the bugs that they cure are worse.

**Test.** Those three, in `tests/known-bugs`, which are expected to fail.

**Cost.** Nothing is lost, but the first ends a process that does not catch the error.
