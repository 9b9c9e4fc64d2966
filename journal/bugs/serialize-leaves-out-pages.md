# sqlite3_serialize gave zeros for a page

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it: if a page could not be read, the image had zeros there, and only the connection's next use failed.

**Cause.** `sqlite3_serialize` ignores a failed read. It can fail only while it asks for the count of pages.

**Fix.** The whole file is read while that statement runs, and the copy is served from memory. Inside a transaction our trace callback does that, and
interrupts the statement if it fails. Beside a cursor it takes the interruption back as the statement ends, or even `ROLLBACK` would fail.
With `PAGEFOLD_SQLITE_INTERNALS=off` it can't, and the interruption lasts until the cursor is reset. That is better than a false image.

**Still open** on a connection that stays unheard: see [own-trace-callback-deafens](own-trace-callback-deafens.md). There the only call that can fail is the one that prepares the pragma, and it
is the same for the application's own `page_count`. That is prepared at each run, so reading ahead there would have each one read the whole database, and conflict with every writer.

**Test.** `a_serialized_image_never_lacks_a_page` and `a_serialized_image_lacks_no_page_beside_a_cursor_or_a_trace_callback`.
Also `a_serialized_image_lacks_no_page_beside_a_cursor_without_sqlites_private_memory`.
What is still open is shown by `client/serialize_gives_zeros`, which is expected to fail.

**Cost.** The call takes memory for two images, and reads the file even if it is asked only for the length, as Python first does. An outage fails it
at the usual timeout. An interruption of the application's in the same instant stops that call alone. Not measured.
