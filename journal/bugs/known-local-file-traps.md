# A crash left an attached local file corrupt

**Found by** outside readers of 0f4ad6b, who reproduced what its documents admitted.

**How it showed.** With a Pagefold main database, a crash in the commit left a local file corrupt for any program that opened it from another folder
(`client/known_local_file_traps`). Its other half is in [commit-check-comes-too-late.md](commit-check-comes-too-late.md).

**Cause.** SQLite names the super-journal after the main database, whose alias was a relative name. A hot journal whose super-journal is not found is
taken for committed.

**Fix.** An alias is an absolute path in the working directory, marked by a leading `/./` (`alias.rs`).

**Test.** `a_local_file_recovers_from_a_crash_in_its_commit_wherever_it_is_opened_next`.

**Cost.** `PRAGMA database_list` shows `/./home/ann/shop~7` for `shop~7`. The folder that must be writable is the working directory at opening, and
not at the commit.
