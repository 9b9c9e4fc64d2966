# SQLite does its own `auto_vacuum`

## The problem

With `auto_vacuum`, SQLite keeps pointer maps and moves pages as it commits, so every two writers would conflict. We therefore kept the mode at 0, and faked the two counts that such programs go by.
That took two writes to SQLite's private memory and a shortened page 1 for when those were off. It made four known bugs: two wrong counts, a refusal that broke diskcache, and a false `SQLITE_CORRUPT`.

## The options

| | |
| --- | --- |
| Mend the faking | A file can't tell `PRAGMA "main".page_count` from the one that `sqlite3_serialize` runs, and only one of them may be told the truth. So one bug had no cure. |
| Refuse the pragma | diskcache sets it on every database, so ordinary programs would not start. |
| Keep pointer maps in the owner | It would have to mend them for each renumbered page and each change to rows, and undo SQLite's moves. That is a second b-tree editor in the trusted core, for a mode that gains no space here. |
| **Let SQLite do it, under the lock** | Writers take turns, so nothing has to be merged. It deletes `auto_vacuum.rs` and both writes, and `import` no longer rewrites the file. |

## How the maps are kept sound

A connection learns of the mode from page 1 of its own snapshot. A new connection's `BEGIN IMMEDIATE` has read nothing before that, so a writer looks at the header at once, and begins again under the lock if it had not counted on the maps.

A commit whose header has the mode must have seen no padding, is marked as not to be altered, and must directly follow its snapshot. The owner already enforced those three marks, so it needed no new rule, and a server of protocol version 4 will do.
A writer that began before the mode was set loses, since page 1 has changed and is never reconciled. An extension of 23cab19 reads such a database, and refuses its own commits to it. Both were tried with that extension, against both servers.

A pointer map's first byte can be that of an interior page. `diff` now leaves the maps out by their numbers, so that it does not take them for parents.

## Databases that have only the old mark

23cab19 noted the wish for the mode in byte 72 of the header. With the faking gone, such a database's `page_count` would never fall, and diskcache would delete every entry. So its two counts are refused, with the remedy, until it is vacuumed.
We don't vacuum it unasked, because that gives new rowids to some tables. Answering the pragma from the file was no way out either: the answer is a text, and would shorten the image of `sqlite3_serialize`.

## What it costs

Writers of such a database commit one at a time. A commit that shortens the file is staged, like any that drops pages: 200 deletes of a row of 9 KB took 7.7 ms and 7.6 round trips each, against 1.2 ms and 2 without the mode
(one run, a debug build, `pagefold serve` on a busy machine). Sending small ones whole is left to the work on speed.

## An independent check

It found no fault. About 2,000 random statements on SQLite 3.40 and 3.55 gave the rows, errors and counts of a local file. They had savepoints, `DROP TABLE`, `incremental_vacuum`, `VACUUM`, new page sizes, a cache of two pages
and a killed server, and were followed by `diff`, `fork`, `restore` and `verify`. Then the mode was changed 22 times by `VACUUM` beside six writing processes, two of them with the extension of 23cab19, and the server was killed three times.
All 1,750 acknowledged commits were there, none that had failed was, and every integrity check passed.
