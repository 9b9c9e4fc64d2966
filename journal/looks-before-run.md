# Commands that guessed: a look before `run`, and a fork's tenant

## The problem

`test -e app.db || pagefold run … ./set-up` emptied a database on a new machine. The look comes before any code of ours, and `run` then let the program in,
on the guess that nothing had looked (`programs/unseen_look_takes_database_for_new`). We had listed that for a `*` only. It showed for a file that is named in full too,
since `run` left the note after the look.

`fork` guessed as well. With no token, it took a fork in its parent's folder for the same tenant's, and left the deleted rows in it (`tenants/neighbouring_fork_keeps_deleted_rows`).

The rule for both is that a command succeeds only on what it knows, or on what the operator has declared.

## The options for `run`

A fresh container and that script call `run` with the same arguments, in the same folder. We looked for something that tells them apart, so that the container would need no new option.
All but the first and the last were judged on paper.

| option | result |
| --- | --- |
| Refuse at the open, unless the program has looked for the file under `run`. | SQLite's shell looks for the file itself, and so was let in. |
| Let in process 1, or a child of the service manager. | An entry script that looks and then ends with `exec pagefold run` is process 1 too. |
| Refuse once, and leave the notes for the next start. | The script's next command is let in, and a fresh container is fresh again. The test now runs two commands for that reason. |
| Start, and refuse the first write. | It is sound, but the service looks healthy until its first customer. |
| **Refuse to start, unless the notes are there or the operator says that nothing has looked.** | Chosen. |

No option is needed wherever `run` does know: the database is new or empty, the note is there, or an outer `run` has heard every look. So the first machine's two commands stay as they were.
The cost falls on each further machine, which needs `--looks-inside`, its variable, or `pagefold link`. The refusal gives the very command, and a test types it into a shell.
If the cluster does not answer, `run` refuses too. It used to warn and go on when `PAGEFOLD_URL` was unset, and now does that only with the option.

## What could not be deleted

We expected the rule to make the library's doubts needless, with its exceptions for Python's search for modules and for `ldconfig`. It does not. The rule speaks of the moment of the start,
and a tenant can sign up on another machine afterwards. A listing or a helper in Go then misses that database as before. Under `--looks-inside` they miss the older ones too.

## `fork`

The guess by folder is gone, so a fork is cleared unless it has `--same-tenant`. A trial fork without that option now costs a read of the whole version, and may be one version ahead of its source.

`import` no longer advises `pagefold drop` when the name is taken. The database may be the live one that the same file was imported into long ago.

## Tried independently

- 25 starts on a new machine, with a `*` or a whole name, with and without `--looks-inside` or `link`, and with tokens to read or write a folder, one database or another folder.
  Each was refused with the reason, or found its file. In an outage a `*` is refused, and under `--looks-inside` the program's look waits.
- 48 forks, in the parent's folder and in another, after deletions, updates and drops in three kinds of table. None had a deleted row's bytes, while all 24 with `--same-tenant` had.
- The fault check forks with no token, so its forks had begun to be cleared. It now passes `--same-tenant`, and so does what it did before.
