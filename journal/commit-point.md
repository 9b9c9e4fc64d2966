# Where a transaction commits, and how SQLite hears of a conflict

## The problem

A VFS is never told "commit". It sees locks, writes and a few file controls. It has to pick one call
at which all the writes have arrived, and at which an error still makes SQLite and the application
believe that nothing was saved.

## The options

The table is from the prior studies, which tried each on SQLite. I checked it against the source of
3.40.1 and built only the last.

| call | why not |
| --- | --- |
| `xLock(RESERVED)`, `xLock(EXCLUSIVE)` | They come before the writes. The second is where a commit is refused if [the sync would come too late](bugs/commit-check-comes-too-late.md). |
| `xSync` | `PRAGMA synchronous=OFF` skips it, so that setting would lose every commit. |
| `SQLITE_FCNTL_COMMIT_PHASETWO` | The journal is gone, so SQLite cannot undo. Its error is ignored when several files commit. |
| batch-atomic writes | Not compiled into Debian's build. |
| `SQLITE_FCNTL_SYNC` with `SQLITE_BUSY_SNAPSHOT` | A second `RELEASE` then reports success with nothing saved. |
| **`SQLITE_FCNTL_SYNC` with `SQLITE_BUSY`** | Chosen. The transaction stays open and is refused until it is rolled back. |

That call has three traps.

- A rollback sends it too. It is a commit only if page 1 was written with a change counter other than the
  one that SQLite read. `PHASETWO` fails if writes are still buffered, in case that test is ever wrong.
- SQLite shortens a file after it, so `VACUUM`'s new size is taken from the header.
- With two Pagefold databases, the second's changes are still in SQLite's cache when the first commits,
  and `BEGIN IMMEDIATE` opens both for writing whether they change or not. The one public sign of a
  change is an open journal (`SQLITE_FCNTL_JOURNAL_POINTER`). With `journal_mode=OFF` there is no sign,
  and then we refuse whenever both are open for writing.

A writer's read never returns a busy error. SQLite does not undo a statement for one: in the prior studies, 71 of
86 such failures went on to commit half a statement.

## Running an autocommit statement again

Applications retry transactions, if anything, and hardly ever a lone `UPDATE`. SQLite does not call the
busy handler for a refused commit. But `sqlite3_step` has a loop of its own: on `SQLITE_SCHEMA` it
prepares the statement afresh and runs it again, and by then the transaction has been rolled back. So a
conflict is reported as `SQLITE_SCHEMA` when running again cannot be noticed.

`pagefold bench autocommit --on server --mb 20 --seconds 5` at 67d46db, one run each, with `MOST_RERUNS`
at 0 and at 16. The machine was overloaded, so only the errors mean much.

| writers | busy errors without | with | commits/s without | with |
| --- | --- | --- | --- | --- |
| 16 | 6 (0.16%) | 0 | 733 | 800 |
| 200 | 26 (0.88%) | 0 | 583 | 606 |

| condition | what would happen without it |
| --- | --- |
| It is the only running statement, it may write, and it began the transaction. | `COMMIT` would run again with nothing to commit. Under an open cursor the snapshot stays, so the conflict would too. |
| The connection is in autocommit mode. | `VACUUM` commits from inside a `BEGIN` of its own. |
| It has no result columns, and has SQL text. | `RETURNING` has handed out its rows already. A blob commits on closing, where no loop runs. |
| No other database of the connection is being written. | A local file in WAL mode or without a journal would get the change twice. |
| `last_insert_rowid()`, `changes()` and `total_changes()` are put back. | `INSERT INTO child VALUES (last_insert_rowid())` would store the failed run's own rowid. [failed-operations.md](failed-operations.md) says how the other two are. |
| At most 16 times, and within the busy handler's timeout. | The application would see `SQLITE_SCHEMA`. SQLite stops at 50, but Debian's build at 25. |

Triggers, `AUTOINCREMENT` and FTS5 live in the database and roll back with it; tests confirm that. The
application's own hooks run again, as they do in any retry. [Its functions don't](bugs/known-function-write-is-lost.md).

One case cannot be told apart: a statement from the legacy `sqlite3_prepare` has no loop. It gets
`SQLITE_ERROR`, then `SQLITE_SCHEMA` from `sqlite3_reset`, with nothing saved (tried on 3.40.1). Users of
that interface must already answer this code by preparing and running again, so I left it.

## Waiting

The scheduler makes a writer wait inside one call, while `busy_timeout` works by sleeping between
calls. Returning `SQLITE_BUSY` and letting SQLite sleep would give up the place in the queue, and is
not safe from a read. So we call the handler ourselves (`SQLITE_FCNTL_BUSYHANDLER`), turn the `xSleep`
inside it into a note of how long it wanted, and spend that time listening for the turn.

## `locking_mode=EXCLUSIVE` on an attached database

In that mode SQLite keeps its lock, and begins the next transaction from its cache without one call to the file. The
pragma acts on every database as it is prepared, but only the main one's file is told. Set inside a transaction, it left
an attached Pagefold database answering from a stale cache. The options, judged from SQLite's source:

| | why not |
| --- | --- |
| ask for the mode at each lock, read and commit | Built first, and kept as a second line. It needs a call to come. |
| `cache_size=0`, so that page 1 is read again | A build that pools its caches, as rusqlite's does, keeps the page anyway. |
| an authorizer or a trace callback | A connection has one of each. Ours would silently remove the application's, or the reverse. |
| give `:memory:` a pretend file | SQLite asserts that it has none, and some versions would read overflow pages from it. |
| refuse `ATTACH` to `:memory:` unless the URI promises NORMAL (0e5200f) | Airtight, but that is how the shell and many scripts begin. |
| **listen in front of the main file's `xFileControl`** | Chosen where there is a file. |
| **have SQLite call `xFetch` for cached pages, and ask for the mode there** | Chosen where there is none. SQLite never calls it for page 1, and the mode may be NORMAL again by then, so promise 3 states that assumption. A join of 200,000 rows took 0.85 s of CPU this way, against 0.20 s (one run each). |

## Copies of a padded file

A plain `BEGIN` that is taken for a writer's gets a padded view. A backup copied the padding, since only the commit was
made to fail, and `integrity_check` found "never used" pages in the copy. Failing the read with `SQLITE_BUSY` is worse:
`sqlite3_backup_step` moves on to the next page even then, so its retry leaves a hole. A test showed just that for a
cursor left open across a commit. I first tried to tell a backup's reads from a statement's by `sqlite3_data_count`, which
the replay test showed to be wrong. Now such a read gives `SQLITE_BUSY_SNAPSHOT`: busy to a statement, but fatal to a backup.
`sqlite3_serialize` ignores failed reads altogether, and is stopped at the `PRAGMA page_count` that it begins with.

## Cost

A transaction of one `UPDATE`, with 34 prepared statements on the connection, took 153 µs of client CPU
on a busy machine. `perf` put about 6% of that in this crate and the SQLite functions that it calls,
most of it in walking the list of statements. `strace` shows no file being touched: the journal
stays in memory up to 4 MB.

## Wrong guesses

- I expected `ROLLBACK TO` after a refused commit to restore the change counter for good, so that the
  next `COMMIT` would pass for a rollback, and wrote a state to catch it. The test got a plain busy error
  instead: SQLite raises the counter again. The state went in a2752c9, and the test stayed.
- I took a database's name for something that never reaches the disk. But a commit across files makes a
  super-journal named after the main database, and an attached local file is only recovered after a crash
  if that exists. It is now a real file. SQLite's TCL suite then showed that a name with a slash could not
  have one, so SQLite is given the name with another character in its place.
- `cache=shared` looked harmless. SQLite shares by file name alone, so `version=3` would have been answered
  from an open connection's newest version without the VFS being asked. Refusing the parameter was not enough,
  as the refusal is in `xOpen` and a flag does the same. `xFullPathname` now never gives the same name twice.
  Hashing the URI's parameters into the name would keep plain names plain, but reading them there is undefined
  if the caller is a VFS shim, and the environment also chooses the cluster.
- I built the extension as a second output of the Rust library. Cargo then gives every build the same file
  name, and builds with different features broke each other. It is a crate of its own now.
