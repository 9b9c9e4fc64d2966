# A transaction that also wrote a local file was saved in Pagefold alone

**Found by** an independent test of transactions over two files.

| how it showed | cause | fix |
| --- | --- | --- |
| The process died while the cluster committed, and the local file was rolled back. | SQLite undoes a file if its super-journal exists, and nothing told it of the cluster's commit. | Each attempt's *voucher* is added to the super-journal, and synced, before it is sent. When SQLite asks whether that file exists, the cluster is asked about the voucher. If the commit was saved, the super-journal is deleted, and the local files stay as they are. |
| The same followed `SQLITE_IOERR_FSYNC`. | SQLite rolled the local file back at once. | That rollback asks too. It fails while the outcome is unknown, and leaves the journal for the next use. |
| With a local main database, a file that was attached after Pagefold's could fail after the cluster had committed. | The super-journal was deleted through SQLite's own VFS, so our commit could not wait for that. | `local_vfs.rs` stands in front of that VFS's `xAccess` and `xDelete`. The cluster now commits last in any order. |

The voucher lies inside the super-journal, so the two go in one deletion. SQLite takes it for the name of a journal that does not exist. It has no address, since whoever could write one would be sent the reader's token.

We had [turned this down](../two-files.md#after-a-crash) because only our own VFS would ask. But the extension can listen to SQLite's, and the next to open such a file is nearly always the application itself.

**Still open.** A SQLite without the extension can't ask (`transactions/bare_sqlite_undoes_saved_commit`). No fix is possible: it decides by files on this machine alone, and those can't change in the same instant as the cluster.
Nor can it be made to refuse, since its look for the super-journal never fails. That was wrong: its open of the journal can fail, and [now does](../barred-files.md).

**Test.** `transactions/crash_in_commit_saves_one_file` and `transactions/local_files_follow_the_cluster`. Each fails without the fix. The second also passed on SQLite 3.55, and on 3.44 with `SQLITE_DEBUG`.

**Cost.** One more sync for such a commit. After such a crash the local file can't be used until the cluster answers. If it never will, as when the snapshot has left the history, the error says how to decide by hand (`outcomes/local_file_outlives_its_voucher`).
A program that names its cluster only in a URI, and uses the local file first, is refused until it is given `PAGEFOLD_URL` (`outcomes/program_with_url_never_starts_again`). An independent test found both. Either was a silent loss before.
An address in the voucher would help only where no token is needed, since a token in the URI is not known by then either. That was not built.
