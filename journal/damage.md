# Telling damage from a conflict, and from an outage

## A damaged pack said "database is locked"

The protocol had no refusal for damage, so the server sent "unavailable". At a commit that means "nothing was saved, try
again", which is `SQLITE_BUSY`. An application would retry for ever, and no metric moved.

Damage now keeps its own kind from the history to SQLite: `Refusal::Damaged`, the client's `Error::Damaged`, and
`SQLITE_IOERR_DATA`. It covers a pack that is missing or fails its checksum, a record in the commit store that cannot be
decoded, and a commit store that has gone back in time. The server logs it and counts it in `pagefold_damage_total`, also when
it is background work that meets it.

| code considered | |
| --- | --- |
| `SQLITE_CORRUPT` | SQLite undoes a statement whose read failed only on an I/O error, so an application could commit half of it. |
| `SQLITE_IOERR_CORRUPTFS` | SQLite turns it into `SQLITE_CORRUPT`. |
| `SQLITE_IOERR_READ` or `_WRITE` | An outage gives these too, and it is worth waiting for. |
| `SQLITE_IOERR_DATA` | Chosen. SQLite's own checksum VFS uses it for the same thing. |

A driver that shows only the primary code cannot tell this from `SQLITE_IOERR_FSYNC`, the unknown outcome. That errs on the safe
side: it looks before it repeats the commit. An extension of the previous release is sent "invalid" with the same words. Its
commit then gives `SQLITE_IOERR_WRITE`, which we checked with that release's build.

## What `integrity_check` says of a failed read

It twice complained during a fault, and the benchmark had kept only the number of complaints. To see what an outage looks like
there, we paused the server for 3 seconds under a check of a sound database, with `PAGEFOLD_TIMEOUT=2`, on SQLite 3.40.1 and
the extension of 918622f. The pragma *succeeded*, with one row of 101 lines:

```
*** in database main ***
Page 2397: unable to get the page. error code=266
On tree page 2 cell 4: Child page depth differs
Page 2170 is never used
Page 2171 is never used
...
```

266 is `SQLITE_IOERR_READ`. `PRAGMA pagefold_error` said that the cluster did not serve in time, and the same check passed once
the server was back. So a failed read does look like corruption, in all but its first line. That makes it a likely cause of the
two complaints. It does not prove it, since their text is gone.

The benchmark now keeps the first lines, and asks the extension whether a read failed. It reports either that the file is
corrupt though no read failed, or that a page could not be read and why: an outage, or damage to a pack. Both fail the run.
