# Naming a SQLite was enough to have it trusted

**Found by** an independent reading of the manual.

**How it showed.** With `PAGEFOLD_SQLITE_CERTIFIED=3.999.0`, a SQLite of that number was validated by rows though no test had run on it. An opcode with a new meaning could then have hidden a conflict.

**Cause.** The setting held only a release's number, which anybody can type, and which outlives an upgrade of Pagefold.

**Fix.** It now takes a digest of the source id and of Pagefold's release, which the differential tests print once they have passed. A bare number leaves the process in plain mode, and the log says to run the script.
That guards against mistakes, and not against someone who computes the digest by hand.

**Test.** `what_keeps_a_connection_from_rows_is_said_once_in_the_logs_and_in_hot_and_in_a_metric` now also lists the bare number and another source's digest. It fails without the fix.

**Cost.** An operator who has certified a release has to do so again.
