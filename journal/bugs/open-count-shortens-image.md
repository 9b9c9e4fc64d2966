# An open count made `sqlite3_serialize` give a short image

**Found by** an independent tester of the commit path, on bcdbedd.

**How it showed.** With `auto_vacuum`, `PAGEFOLD_SQLITE_INTERNALS=off` and a trace callback, the row of `PRAGMA page_count` was left unfetched. `sqlite3_serialize` then gave 14 pages of 63 with
no error, and a query gave `SQLITE_CORRUPT`.

**Cause.** There [the count](auto-vacuum-is-not-harmless.md) is given a page 1 that leaves out the free pages. Only our trace callback kept other statements from using that page.

**Fix.** While SQLite has such a page, `page_count` is refused as it is prepared. `sqlite3_serialize` prepares one, and so fails.

**Still open, rank 3:** the query (`client/open_count_makes_query_corrupt`, which is expected to fail). SQLite compares a page's number with the length in page 1 before it asks the file for anything.
No fix was tried.

**Test.** `with_auto_vacuum_an_open_count_never_shortens_an_image`.

**Cost.** The application's own `page_count` is refused beside such a count too.
