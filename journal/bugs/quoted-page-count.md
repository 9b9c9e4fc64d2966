# `PRAGMA "main".page_count` counts the free pages

**Found by** the developers, who listed it with [the counts for `auto_vacuum`](auto-vacuum-is-not-harmless.md).

**How it showed.** In that spelling the count does not fall as rows are deleted. Without the quotes it does.

**Cause.** `sqlite3_serialize` runs that very text, and copies as many pages as it is told of. It is known by the text alone.

**Tried and undone.** That call prepares and steps the statement just as an application does, so only the stack differs. We walked it, and left out the free pages if `sqlite3_step` had been called
from outside SQLite's library. An independent tester of the commit path then preloaded a library that wraps `sqlite3_step`, as a tracer does. The wrapper was taken for SQLite, and `sqlite3_serialize`
for the application. It gave a short, corrupt image and no error, which is worse than a high count. Nor did the walk help where SQLite is linked into its caller.

**Still open, rank 2.** We can't wait to see whether pages are read after the row: the image has its length by then, and most releases ignore a failed read.

**Test.** `programs/quoted_page_count_counts_free_pages`, which is expected to fail.

**Cost.** None.
