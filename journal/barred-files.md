# A local file whose commit is in doubt is barred to every SQLite

## The problem

A transaction may write Pagefold and a local file. If its process died after the cluster had saved it, a SQLite without the extension found a hot journal and undid the file's part
(`transactions/bare_sqlite_undoes_saved_commit`). A cron job or a look with the shell was enough.

[We had called that impossible to fix](bugs/crash-in-commit-saves-one-file.md), since such a SQLite can't ask the cluster and its look for the super-journal never fails.
We had looked at the wrong call. SQLite opens a journal with `O_NOFOLLOW`, and takes one that exists and can't be opened for hot. It then fails, and changes nothing.

## The options

Only the last was built. The others were ruled out by reading SQLite's pager.

| option | result |
| --- | --- |
| Spoil the journal's header. | SQLite takes that for the journal's end, and deletes it. |
| Take the journal's permissions away. | Root opens it all the same. |
| Move the journal away, and put a folder or a link in its place. | A crash between the two steps leaves no journal, which keeps a commit that was never sent. |
| Exchange the journal with a link, by `renameat2`. | It is one step, but NFS lacks it. |
| **Give the journal a second name, and rename a symbolic link over the first.** | Chosen. At every moment the name leads to the journal. |

The order is: bar each file, write the voucher, send. So a file that is not barred has not been sent, and may be undone by anybody. Afterwards the super-journal
is first made to say the outcome, and only then are the files unbarred. The journal is renamed back and not just deleted, since with `PERSIST` and `TRUNCATE` SQLite goes on using it.

## What the first sketch lacked

- **All files of a transaction are unbarred together.** After a rollback SQLite opens the other journals, to learn whether it may delete the super-journal, and would fail at a link.
- **That unbarring holds no lock on the other files.** With one fixed second name, a slow process could unbar a later transaction. So the name has the super-journal's random end.
- **`pagefold settle --undo` could overtake a writer that is only paused.** The writer now holds `flock` on the super-journal while it commits.
- **A link that leads nowhere, or to an empty file, counts as no journal.** So the folder is synced before the rename as well as after it, and the link leads to the journal itself and not to a page of advice.
  The advice is in the name, which `ls -l` shows.
- **`import`, `export` and `verify` read files without SQLite.** They now refuse a barred one, and name the command.

## Tests and cost

`barred_files.rs` has `strace` kill the writer before each `flock`, `link`, `symlink`, `rename`, sync, `unlink` and `ftruncate` of two transactions, in each of the three journal modes, with two local files and a third that is only locked.
A SQLite without the extension then goes first. It must be refused with nothing changed, or see what the cluster has. No test cuts the power between the steps.

Such a commit costs two more syncs of a folder for each local file, and each look of SQLite's for a journal costs a `readlink`. Neither was timed.
A folder without both kinds of link is refused before anything is sent, where it used to work. We chose that over a second way that loses data.

A kill before the rename can leave the second name or the link behind, if a SQLite without the extension then undoes the file. They are harmless.
In a folder such as `/tmp`, Linux lets no other user follow the link. That user's SQLite then sees no journal and reads the file as it is, but can't write it.

## Tried independently

| what | result |
| --- | --- |
| 120 seeded kills, in three journal modes, half with `locking_mode=EXCLUSIVE` on the local files. Six processes then raced: `settle`, and shells with and without the extension. | None of the 110 that kept their super-journal went wrong. |
| The other 10 were barred, and then lost the writer's working directory, as a container does. | **3 were saved by half,** and `settle` said "kept". After the fix below, none of 400 kills was, of which 57 lost that folder. |
| 36 power cuts of ext4, and 39 after the fix: one before each link, rename, deletion and sync of a commit, with the super-journal on another drive. Half had a second cut after `settle`. | None went wrong. |

A missing super-journal was taken for a commit's deletion, which is a guess. It may have gone with a container, or lie in one that `settle` can't see into.

| option | result |
| --- | --- |
| Refuse if its folder is missing too. | A new container has the same folder, empty. |
| Leave a mark of success before the deletion. | It costs as much as the next, and a lost super-journal would still need an operator. |
| **Keep a copy of the vouchers beside each barred journal, and ask the cluster.** | Chosen, and the only one built. It costs one more sync for each local file. |

To undo such a file, its journal's last eight bytes are cleared, so that it names no super-journal. Making the super-journal again would not help a SQLite in another container.
The writer also locks the journals, since `settle` may not see the super-journal of a commit that is under way.

A journal that is not barred is still SQLite's business. If it loses its super-journal the file is kept, as beside a local main database. `settle` now leaves such a file alone.
