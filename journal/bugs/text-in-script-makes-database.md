# A text with "; create" made a missing database, and a column's name broke a cursor

**Found by** an independent tester of the gateway.

**How it showed.** A late insert took a dropped database's name (`gateway/text_in_script_makes_database`). U+2028 in a column's name made Python's client lose its transaction (`gateway/line_separator_breaks_cursor`).

**Cause.** A script was split at every semicolon. Only values had their line separators escaped.

**Fix.** The script's words are read as SQL's, and all JSON has those characters escaped.

**Test.** The end of `gateway/stream_starts_as_new_connection`.

**Cost.** None.
