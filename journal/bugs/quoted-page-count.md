# `PRAGMA "main".page_count` counted the free pages

**Found by** the developers, who listed it with [the counts for `auto_vacuum`](auto-vacuum-is-not-harmless.md).

**How it showed.** In that spelling the count did not fall as rows were deleted. Without the quotes it did.

**Cause.** `sqlite3_serialize` runs that very text, and copies as many pages as it is told of. It was known by the text alone.

**Fix.** It prepares and steps the statement just as an application does, so only the stack differs. The count leaves out the free pages if `sqlite3_step`, or `sqlite3_exec` around it,
has been called from outside SQLite's library. In any doubt it is the true length, since a short image would be far worse.

**Still open** where SQLite is linked into its caller (`programs/quoted_page_count_counts_free_pages`, which is expected to fail). There a compiler may have copied `sqlite3_serialize`
into another function, so a stack without it proves nothing. Nor can we wait to see whether pages are read after the row: the image has its length by then, and most releases ignore a failed read.

**Test.** `with_auto_vacuum_a_count_that_is_spelled_as_by_serialize_includes_no_free_pages`, which also checks the images.

**Cost.** A walk over a few frames, for that text alone.
