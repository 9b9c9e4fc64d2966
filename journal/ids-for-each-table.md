# Ids for each table

## The problem

A Django shop with exact ids made 55 to 65 orders a second, a sixth of PostgreSQL's rate. An order has a varying number of items, so the next writer can't be told its ids until this one
has committed. The application's own code then runs one transaction at a time, and a local file makes only 175 a second that way. Loose ids are fast, but were for the whole database, and
most shops have one table that is numbered for people. That table takes one id in each transaction, which can be foretold.

## Where the list lives

| option | why not |
| --- | --- |
| In the schema, as a comment or a table | Frameworks make tables anew, and would drop a comment. A table would show in every export and comparison. |
| In each client | One process without it would leave gaps. |
| Names in the manifest, looked up by `sqlite_sequence`'s name | That covers only `AUTOINCREMENT`, and a rename loses it. |
| **Names with roots, as the value of `ids`** | Chosen. One write changes all of it, and a release that can't read the value keeps every id exact. |

A table that is renamed keeps its root. One that is made anew, or vacuumed, keeps its name. The owner goes by both, and where they disagree it keeps both tables exact. It remembers the last schema's
names, which tells a `VACUUM` that has shuffled the roots from a rename. After a crash in that second it does not know them, so a table may be listed needlessly, which costs only speed.
If a listed table has gone while a new one has come, it may have been copied, so all ids are exact until the operator looks.

## Tried independently

Names and roots alone were not enough. Each of these left a listed table with loose ids, in silence:

| steps | why | now |
| --- | --- | --- |
| Rename it, make a new one under its name, copy, and drop the old one, in separate transactions. | The list forgot the name at the rename. | A former name stays listed, though it is not shown. |
| Drop it and make another table, which takes its root. Later make it again. | That passed for a rename. | The same. |
| In one step drop X, rename it to X, and make a new one under its name. | That passed for a `VACUUM`. | The table at its root counts, unless that has kept its own, different columns, or stands later in the schema. |
| Rename it and `VACUUM` between two looks. | Another table had its root. | One with its columns counts too. |
| Fork or restore to before a rename and a `VACUUM`. | The same. | Unless a table is known to have its columns, all ids are exact. |

The price is that a crash just after a rename, or a fork from before one, makes all ids exact until they are set again. An owner that has not seen the earlier schema still
misses a table that was renamed and vacuumed while a new one took its name. Storing a hash of the columns in the list would cure both.

## One commit at a time

That hole was real, and needed no crash. With a column added to the renamed table, an owner that saw all the steps at one look missed it too. The fault was to compare two schemas that are many commits apart.

| option | why not |
| --- | --- |
| A hash of the columns in the list | It cures the crash, and not the added column. |
| Count every table that can't be proved to be another | Django makes tables anew in most migrations. Each would join the list in silence. |
| Put the list in the commit that changes the schema | It needs a new kind of record in the log, the packs, checkpoints and the mirror. |
| **Store which schema the list is right for, and follow each commit since** | Chosen. The history has them all, so the list no longer depends on when an owner has looked, or which. |

The stamp is the schema's cookie and a hash of its tables. An owner goes back through the versions of page 1 until it finds that cookie. If the hash differs or the version has expired, all ids are exact until they are set again.
The guesses for an owner that had not seen the earlier schema are deleted, and a crash after a rename no longer makes all ids exact. The price is that a fork from before any change of the schema does, and that each change stores the list.

### An independent check

Random renames, remakes, drops and added columns, up to four to a commit, were mixed with `VACUUM`, restores, forks, purges and crashes. In 5 of 285 histories the listed rows ended in a table with loose ids.
All five had one commit that both renamed the table and made it anew. A sixth case, found by reading, only renames: drop `archive`, rename `orders` to it, and add the column that the old one had. That passed for a `VACUUM`.

A table with the listed one's root and its rowid in `sqlite_schema` now always counts, and only such a one proves that the listed one has been found. Otherwise, if the name has gone and any other table has changed, all ids are exact.
A second run showed that this ended as soon as any table took the missing name. It now lasts until the ids are set again.
A copy under another name is still missed if a third table takes the listed name in the same commit. The schema then looks as after a remake beside a new table, which is too common to make all ids exact for.

## Enforcing it

The first plan was to tell writers `exact` until the owner had read a new schema. That would have mixed exact and loose holders in every table after each takeover, and they make each other lose.
So advice and enforcement are apart. Writers are told the stored roots, with no I/O. A commit with loose ids waits until the list has been held against its snapshot's page 1, which is one look in
the cache unless the schema has changed. A list that has changed is stored before that commit goes on.

## Telling the writers

| option | why not |
| --- | --- |
| Tell nothing, and give exact ids to whoever asks for loose ones | Such a writer never learns that it must not count on others, and can't foretell its count. This remains for extensions of 0.1.0, which wait until all earlier ids are durable. |
| Let a process learn it from such an answer | It would have to unlearn it too, and each trial empties the line. |
| **Send the roots with the validation mode** | Chosen. There is room for 16, so that the mode stays a small value. |

Exact tables beside ordered ones are refused. A prototype of that made 55 orders a second with 12% repeats.

## The line in the log

It is the server's, once for each owner. In the extension it would be one for each process, on standard error, since few programs listen to `sqlite3_log`.

## A copy whose name goes to a third table

That case is [now found by where the tables end](bugs/copied-table-gets-loose-ids.md).
