# A local file kept its part of an unsaved commit, if the super-journal was lost

**Found by** reading [the first design](../barred-files.md).

**How it showed.** The writer was killed before its files were barred, or they had been freed to be undone. The working directory then went, as a container's does. And in a folder such as `/tmp`, another user read a barred file as it was.

**Cause.** SQLite keeps a file whose journal names a missing super-journal. Linux lets no other user follow a link in a shared folder.

**Fix.** The files are barred before SQLite names the super-journal in them. One that is to be undone has that name taken out before it is freed. A commit that changes nothing in Pagefold has no
voucher, so it frees its files before the deletion.

In a shared folder, a file that others may read is refused before anything is sent. A socket in the link's place would stop everybody, but 0.2.0 could not settle it.

**Test.** `barred_files::a_kill_at_any_step_does_the_same_though_the_super_journal_is_then_lost`, and `a_file_that_other_users_could_read_past_its_link_is_refused_before_anything_is_sent`.

**Cost.** One more sync for each file of a commit that fails. A program with such a file in `/tmp` must move it, or take others' permissions away.
