# sqlite3_serialize gave zeros for a page

**How it showed.** The documents admitted it: if a page could not be read, the image had zeros there, and only the connection's next use failed.

**Cause.** `sqlite3_serialize` ignores a failed read. It can fail only while it asks for the count of pages.

**Fix.** The whole file is read while that statement runs, and the copy is served from memory. **Still open** inside a transaction under the
application's own trace callback, where that statement makes no call to the file, and beside an open cursor,
where it can't be interrupted alone.

**Test.** `a_serialized_image_never_lacks_a_page`.
What is still open is shown by `client/serialize_gives_zeros`, which is expected to fail.

**Cost.** The call takes memory for two images, and reads the file even if it is asked only for the length, as Python first does. An outage fails it
at the usual timeout. Not measured.
