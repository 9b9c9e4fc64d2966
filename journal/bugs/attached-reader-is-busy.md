# A reader of an attached database was busy for having set a `journal_mode`

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With a database attached to `:memory:` and given any mode, a `BEGIN IMMEDIATE` that only read it was busy at `COMMIT` after any
other commit (`programs/attached_reader_is_busy`). 0f4ad6b did not have this.

**Cause.** Only an open journal shows that a file has changes. Any such pragma was taken to mean that it might have none, so the commit took the lock.

**Fix.** The mode is read from SQLite's pager. Where it can't be, only a pragma that names `OFF` counts, and an unheard commit with no journal is refused, and so needs no lock.

**Test.** `a_reader_of_an_attached_database_is_not_busy_for_having_set_its_journal_mode`.

**Cost.** None that was measured.
