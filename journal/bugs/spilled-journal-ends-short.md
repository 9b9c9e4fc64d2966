# A large update got an I/O error at every try

**Found by** an independent test of large transactions, on 5645dc8.

**How it showed.** With better-sqlite3's cache of 16 MB, an update of 24 MB failed with `SQLITE_IOERR` for certain numbers of rows, with no fault.

**Cause.** The journal's file is taken to hold whole chunks, but a chunk was written at its true length. If SQLite went back to the journal's header just as a spill was due,
the short last chunk went too. The next append read it back, and met the file's end.

**Fix.** A chunk is filled with zeros before it is written.

**Test.** `a_short_last_chunk_can_be_added_to_after_it_has_spilled`.

**Cost.** Up to 16 KB more for each spill of 4 MB.
