# A database's settings are one value

## The problem

The manifest has always kept settings as one map, which forks, backups and followers copy whole. But the type `DatabaseSettings` had only the first two, and each later
setting got a request and a reader of its own. `create --from` copied that type, so it [dropped three settings](bugs/template-loses-settings.md) in silence.

## Options

| option | why not |
| --- | --- |
| Add the three to the copy | The next setting is forgotten in the same way. |
| Copy the stored words, as a fork does | The list of exact tables has roots and a stamp of its schema. The copy is empty at first, and is cleared of remains, so the stamp would not fit. |
| Send the settings with the creation | A token that may only write could then choose a short window. |
| **One request that gives all of them, as one type** | Chosen. |

`stored_in` is the only reader of the map, and matches `Setting` without a catch-all. The owner takes its result apart with no `..` to make `AllSettings`, and `copy_settings` and `info` take that apart
with no `..`. So a new setting fails to compile in each of them in turn. A stored name that the owner can't read is listed as unknown: `info` warns of it, and `create --from` refuses before it has made anything.

The request names a version, and the owner follows the list of exact tables to that. The stored list can be a second behind a rename, and a copy by its old name would have been loose. If the list can't be followed,
as to a version before its own schema, the copy gets `ids exact` and the command says so.

Two commands with different templates must not leave one's pages under the other's settings. So each sets its settings only while it has the new database's lock and has found it empty, and the one whose commit wins looks once more.
The first build kept the lock until its commit. A holder may exceed `--max-database-size`, so the copy did too, which an independent tester's script showed in its set-up.

## Cost

A template with `secure_delete` or `idle-lock` now takes an admin's token, as the manual always said. An owner of release 0.2.0 is asked for each setting by itself.
