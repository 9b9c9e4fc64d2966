# What changed between 0f4ad6b and 23cab19

This was the changelog of 23cab19.

This release only fixes bugs. [journal/bugs](bugs) has a file for each, with its cause, its test and what the fix cost. The README lists [those that are left](../docs/known-issues.md).

### The worst that were fixed

- **Commits.** A row that `ROLLBACK TO` had undone could be committed. A write on an old snapshot could succeed and not be saved. A busy `ALTER TABLE` could end in a
  corrupt index. A failover or a reset connection lost a row that `RETURNING` had given, or a live holder's lock.
  Such a row could also be lost, or a holder's `COMMIT` be busy, after changes to a thousand large pages of small rows.
  A returned row could be lost after a large statement if `TMPDIR` was unusable.
- **Servers.** A hundred writers in line for one row could abort the server. A very large commit, many waiters or many idle sockets stopped a whole tenant.
  A new process that first tried a dead server gave the others only 2 s.
- **Replicas.** Sound OSDs could be formatted, a flipped bit could lose an acknowledged commit, a failed `fsync` was acknowledged, and one bad disk could keep a cluster down.
- **History.** One wrong clock could purge a dropped database, collect history inside its window, or date later commits a year ahead. A fork, an adoption or `--release`
  could destroy another database's packs. `diff` could miss changes, and `blame` name the wrong author.
  A server whose date stepped just after its start was not overruled by the other two machines, and dated all later commits ahead.
- **Unchanged programs.** A copy of the same name in another folder could overwrite the live database. `import` could change rowids, and `--retire` lose writes.
  A retried request could take effect twice, by half, or at another's cost. With Django, SQLAlchemy or TypeORM, `retry` could save an object over another's row, or not at all, or save what a lost attempt had loaded. That goes for Django's lazy objects too. So `pagefold.retry`, and `pagefold.transaction`, which uses it, now refuse to run beside Django before 3.2 or SQLAlchemy before 1.4.
  Django's repeat also saved an inheriting model's new parent twice.
  It could also save the lost attempt's `request.user` over the winner's change. That is mended only where the function is the first to use `request.user`.
  A content type that a lost attempt had made stayed in Django's cache, with an id that was now another's.
  `pagefold.transaction` repeated nothing on a connection with its own `row_factory` or `text_factory`.
  In Node a request could be rolled back with another once its time was up. One whose transaction had given way to a write outside `retry` could keep the lock after its `COMMIT`.
  One that ended its response inside a transaction was acknowledged even if that lost. `retry` now holds such an answer back until the commit, in most cases, even after a busy error that the request has caught.
  That goes for Koa's `ctx.res`, Fastify's `reply` and HTTP/2 too. Under Fastify such a request is not repeated: if it loses, its connection is closed.
  One that got a busy error and never rolled back left its transaction open, so that later writes were acknowledged and not saved. `retry` now ends that, in most cases.
  `pagefold.load` now throws if `process.env` is a copy, where it used to write a local file.
  A Django view that gathered two transactions could be left half done.
  So could one whose second write, outside a transaction, called one of Django's SQL functions, as arithmetic on dates does.
  So could a Node request, if such a write called a `deterministic` function.
  On a new machine `run` showed a program no file, so that it could set its database up again over the data. It now leaves a note first, which root makes as the folder's owner.
  That goes for a pattern with `*` too, so a program that lists the folder finds every tenant on every machine, once.
- **Security.** One `ATTACH` could send the token to any host. Any local user could read a cluster's keys and data. A tenant could stop the others' writers.

### What an operator of 0f4ad6b must do

1. **Look at each database's `ids`.** 0f4ad6b gave `declared` to all that it made, under which a reader that polls `rowid > ?` misses rows. New ones get `exact`. Where you have set `loose`, set it
   again after the upgrade, or it covers only `AUTOINCREMENT` tables. See [upgrades](../CHANGELOG.md#upgrading-from-before-010).
2. **Check `--files` and `PAGEFOLD_FILES`.** A pattern with no folder now means the folder in which the program starts, and no other: with `app.db=shop`, `data/app.db` is now a local file, and an `app.db` in what looks like another release of that folder is refused until its whole path is listed. A listed file can't be removed, renamed or truncated.
   A deployment that empties the program's folder, and does not make it anew, must put a note back: `echo moved >app.db`.
   So must you where a note was copied from another listed file, or a file has changed since it was imported without `--retire`. If a pattern ends in `*`, list the other files in its folder, as `!*.log`.
   `run` now puts a note there for every database that a `*` matches and the token can reach, including forks. Narrow a pattern such as `*.db=*` if the program goes through its folder.
   **If each machine holds only some tenants, first name its files in full, or [move its databases](../CHANGELOG.md#upgrading-from-before-010) under a prefix of its own.** Otherwise a job over the folder does every tenant's work on every machine. `run` says how many files it has added beside older notes.
3. **Set `PAGEFOLD_URL`** wherever a URI has `url=` and the token is in the environment, or add `token=`.
4. **Look for backups that went astray.** `--to file:///mnt/x` wrote to `./file:/mnt/x`. That form, `host:/x` and `~/x` are now refused, for `--packs` too.
5. **Upgrade the extension, the command and the Python and Node packages too.** Many of the fixes are in them.
6. **Consider the cluster's keys exposed** to whoever could log in to its machines. Data, pack and log folders now become private to their owner as a node starts.
7. To replace a dead machine at a new address with no pause in commits, start the new one first ([operations](../docs/repairs.md)).
8. **Check what the old bugs may have left.** A file with `auto_vacuum` [got new rowids](bugs/import-renumbers-rowids.md) from `import`. A `restore` across a recovery's lost interval
   [could leave a malformed database](bugs/restore-across-lost-interval-corrupts.md), and must be run again. A listed file that was opened by another spelling of its path
   [made a database of its own](bugs/one-file-one-database.md), which `pagefold list` shows.
   If you have used `pagefold sql`, run `PRAGMA integrity_check` in an application.
9. **Check your scripts.** `drop --forever` needs `--id` if the name means several dropped databases. An open that meets damage gives `SQLITE_IOERR_DATA`, and not `SQLITE_CANTOPEN`.
   A copy of the pack store must include the new folder `marks`.
10. **In Node with `writers: "many"`, put `retry` round every job that writes,** or its transactions may take the exclusive lock.
    **With one writer, use `BEGIN IMMEDIATE`** in a request that has already saved something, since a plain `BEGIN` no longer takes the lock there.
    Where `process.env` is a copy, as under Jest, set `PAGEFOLD_FILES` and `PAGEFOLD_WRITERS` before Node starts, or `pagefold.load` throws. Don't use `jest -i`.
11. **Start each machine's programs under the new `pagefold run` once while the cluster is up.** In an outage it does not start a program whose listed files are missing and have no note yet.

### What behaves differently

- The default of `ids` for a new database is `exact`, and no longer `declared`. `pagefold bench` follows it.
- Inserts into a table with a hidden rowid commit in line, unless you choose `ids declared`. That is [several times slower](benchmark-runs.md#what-the-fixes-since-0f4ad6b-cost) for such tables.
- After a failover, writes wait 3 s if the exclusive lock or `RETURNING` outside a transaction was in use, so that their holders can reclaim them.
- A write that changes nothing can be busy. An error in a statement that has already written fails the whole transaction.
- Beside other writers, a lone `INSERT` whose row is left out of a partial unique index is run again, where it could be busy at once.
- Beside a long migration, a write outside a transaction waits for all of its `busy_timeout`, in a main database for twice that at most, and catches up in an attached database too.
- A write that calls an application's SQL function is validated by pages, and outside a transaction it is busy where it used to be run again.
  In a request that can't be repeated, our Django backend runs it again if the connection has only Django's functions and `deterministic` ones.
- A connection with an attached local file takes the exclusive lock where half of a commit could otherwise be saved.
- Under `writers=one`, `ALTER TABLE … ADD COLUMN … CHECK` is no longer busy in a transaction that has the lock.
- A forked child closes the sockets that it inherits from the extension, so a dead parent's lock is free at once.
- A connection with a trace callback of your own is validated by rows, and [fails as any other does](../crates/sqlite/README.md#trace-callbacks): after a lost `COMMIT`, its next statement rolls it back.
- With `auto_vacuum` and `PAGEFOLD_SQLITE_INTERNALS=off`, `page_count` and `freelist_count` are refused inside a transaction or a query while pages are free.
  So are `page_count` and `sqlite3_serialize` while such a count is open.
- The extension refuses a VFS shim, and a SQLite that was built with `SQLITE_DEFAULT_LOCKING_MODE=1`.
- The retry middlewares take the lock before a request's first effect, and pass an error on where they used to repeat too much. Under SQLAlchemy a read after a request's commit
  takes it too, where that may lead to a write. Python's `retry` and middlewares wrap `Thread.start` and `ThreadPoolExecutor.submit`, and the Django package wraps `django.contrib.auth.get_user`. Node's `retry` passes on the busy errors of the `sqlite3` package, whose commits it can't see. The Node package has TypeORM begin and end its transactions one at a time. **In Node with `writers: "many"`, put `retry` round every job that writes:** a transaction outside it
  now takes the lock, unless it is from `db.transaction` or Knex, or is known not to await.
- In Node with one writer, a request that has saved something no longer takes the lock at a plain `BEGIN`, and [can be left half done](../docs/known-issues.md). Use `BEGIN IMMEDIATE` there.
- Under SQLAlchemy, a connection's first statement can be `BEGIN`, `VACUUM` or `PRAGMA synchronous`, as on a file.
- `pagefold run` asks the cluster about a file that is named in full and missing, and does not start the program if the servers in `PAGEFOLD_URL` don't answer. For a pattern with `*` it does start if there is a note, even one from `echo moved`.
- A file that `import --retire` has moved to `tenants/ann` no longer gets a new, empty `tenants/ann.db` from the pattern `/var/tenants/*`. The open is refused, and says where the data is.
- The first open of a listed file warns if that is still a local database and the one that stands in for it is empty. Only `run` used to warn, and not for a subfolder.
- A SQLite file that `!` keeps local can be written in a folder that `*` lists. Its journal was taken for a database.
- `pagefold sql` runs each database in a process with limits, which `--no-limits` lifts. It fails a file that SQLite would not save.
- `pagefold sql` runs on the system's SQLite, since the built-in one could leave an index that was corrupt for the applications. `--sqlite` names another. If you have used it, run `PRAGMA integrity_check` in an application, and `REINDEX` there if that fails.
- `import` takes UTF-16 files with `auto_vacuum`, and files whose index keys the system's SQLite computes otherwise than the built-in one.
- A cluster that has lost an etcd group stays upgraded. It used to act as one of version 2 for 20 s after a restart, and a lost database could open empty.
- `backup`, `recover` and `status` fail in more cases in which they used to exit with 0. Recovering in a pack store that another cluster, or a lost commit store, has used waits 10 s. The `recover` of version 3 is refused.
- `recover --from` reads a held database's history to compare it with what the pack store still has, and a server refuses a copy that differs.
- `recover --from` rebuilds a pack that the backup lacks from the same versions in the pack store, and so keeps the backup's later commits. For a fork, its parent's will do.
- `drop --forever` just after `drop` deletes the database even if its last owner dies meanwhile. It could succeed and delete nothing.
- The last commits of a crashed server reach the pack store soon even if it owned few databases and nobody opens them. That could take hours. For this each server reads up to 5,000 ownership records of a group every 10 s or so. [Some cases](../docs/known-issues.md) are still missed.
- A database that was dropped and then recovered comes back from a later backup as dropped. It could come back live, and take another's name.
- A cell whose pack store hangs no longer stops the others' folds or commits. A server with databases of several cells can hold 768 MiB of unfolded commits, in place of 384.
- A database that is refused for `--max-history-size` has all of its expired history collected if that may be enough, however little it is. It could be refused for ever.
- After an old copy of the commit store is put back, no parent deletes the packs of a later fork, a later database's name can't be created anew, and `recover` follows the drops since.
  For that, a fork stores a checkpoint of its parent, and a server reads the pack store's checkpoints before the first database that it creates. If the pack store is down, it goes on without them after 5 s.
- A database that was undropped after that copy is neither destroyed when the old drop's window ends, nor created anew.
- `diff` no longer gives a dropped column's values as the past of one that a separate commit added, nor lists every row after a renaming and an addition. To tell, it reads the schemas between the two versions. Where they and the rows prove nothing, it guesses as before.
- A thread with a stack of 32 KB no longer crashes as it opens a database, with or without TLS.
- A server that was paused in the middle of an `undrop` or a `fork` no longer undoes a later drop as it wakes. Each leaves a small record in the catalog for this.
  Nor does one that had yet to read the `undrop`, if the command is of this release too.
- A drop that would get the very date of an earlier drop of that database is dated a microsecond later. The next open undid it.
- `recover --verify` no longer fails because a database is dropped for good while it runs, unless `--from` has that database.
- `recover --verify` no longer undoes a `drop` that is made while it runs.
- After an old copy of the first group is put back, `recover` also frees the names of the other groups' dropped databases, which `list` went on showing.
- An `undrop` during a `backup` no longer fails it with a false report of damage.
- `undrop` asks for `--id` if a name has several drops and one is dated in the future. It took that one for the last.
- `drop --forever` asks for `--id` whenever the name means several dropped databases. It took the last by date, and so could destroy the wrong one after a clock step.
- A recovery under a date that is behind the last commit or the backup leaps over the lost versions, by up to 20 s. It could use their numbers again, and `verify --all` then failed.
- `recover --verify` and `--only` read the databases that the cluster has, without `--from` too.
- Where a server advertises another port or IP address than it listens on, or a name for another, a dead process frees its lock after 1.5 s instead of at once.
- Opens that wait for a dead group or pack store no longer keep a scope's other databases from being opened.
- A server that gets SIGTERM waits up to 5 s for the threads that read its sockets. One of them could panic as it ended.
- A transaction that is open while its server gets SIGTERM, or its database is moved, is no longer busy just because another has committed beside it.
- If such a transaction asks for the lock and then ends, or its process dies, the new owner does not go on to give it the lock.
- A server stores nothing in a pack store that is [not its cluster's](../docs/deploy.md#your-own-stores), and `status` fails. One whose mount was missing used to fold commits into the bare mount point.
  At an upgrade, a store is known by the packs of any group of its cell, or by the tombstone of a purged database.
- `recover --release` says what it has recovered even if the release fails.
- `recover --verify` names a database that has lost its checkpoints with its packs. `undrop --replace` drops nothing if the token's limit would still refuse it.
- Rebalancing moves nothing while the pack store is down.
- A forked child that opens a database gets random numbers of its own. `random()` and `randomblob()` gave all workers of one parent the same values.
- With a `PAGEFOLD_TIMEOUT` of 2 s or less, a move no longer fails a large commit.
- A read token can have its database moved only once in ten minutes.
- Large commits of one tenant that together want more than its memory take turns. They used to undo each other for minutes.
- So do those of writers that hold their databases' locks, as under `pagefold run`. Such a commit waits for room for `PAGEFOLD_TIMEOUT` and then for its `busy_timeout`.
- Large commits that wait for a hung cell take no turns from those in other cells.
- An insert of a row of over 4 MB beside other writers is no longer busy at once. Nor is a transaction that deletes or shortens one.
- A lone write to a virtual table is run again after a conflict, even just after a change of the schema, unless the application has its own trace callback.
- A lone conditional insert that adds no row is no longer busy at once beside other inserts.
- A large statement no longer seems to hang after thousands of small ones in the same transaction.
- `restore` always raises `schema_version`, so that open connections forget the settings of FTS5 that it has undone.
- `recover` waits for an old cluster before it does its work, and not during it. So the lost interval covers what that cluster still acknowledged, and the command can take 10 s longer.
- A server or supervisor carries on if its standard error is not being read. Past 4 MB it leaves lines out of the log, and says how many.
- A commit that finds its server overloaded waits for as long as `busy_timeout` says.
- An open that meets damage gives `SQLITE_IOERR_DATA`, and no longer `SQLITE_CANTOPEN`. So does the open of a database that is lost and has not been recovered.
- A token's connections close 10 s after its grant ends. A statement that has given a row as its token expires has 10 s to commit.
- `RETURNING` outside a transaction can spill at 48 MiB in spite of `cache_spill=OFF`, and lowers to that a `cache_size` which exceeds the room that the database has left.
- If its cache can't be lowered, it gets `SQLITE_FULL` before its first row where it would go far past the size limit.

### Formats and the protocol

The protocol is still version 4, with no new message. Some old ones mean more. A predicate lock is reclaimed as the exclusive lock is, and its claim says how long it has gone
unconfirmed. A process's handles start at a random number. Clients know by its words the refusal that a tenant has no room, and wait.

No data has to be converted. Earlier releases pass over all that is new:

- A manifest can have the extra `backdated`, and one more word in its settings. A log write can have `backdated` after its records, so that a crash before the fold loses no history to a clock that is behind.
- The commit store has the key `complaint/<id>`. The ids of new forks are hashed with the cluster's `identity`.
- The first group has the keys `undropped/<id>` and `forked/<id>/<hash>`, which keep a paused server from undoing a later drop. Each takes some 50 bytes, and is never deleted.
  A server of an earlier release ignores them, and keeps that bug. It also ignores the drop's date, which now follows the request for an `undrop`.
- Each group has the key `pack-store`, and the pack store the folder `marks`. A `Mend` of that name asks for new ones.
- Byte 72 of a database's header, which SQLite reserves, records `auto_vacuum`.
- `pagefold run` leaves a note and `FILE.noted` for each listed file that is opened, or whose database has data at the start. That and `import` also leave a record in `~/.local/state/pagefold`.
  Without `--retire`, `import` leaves a link `/var/tmp/pagefold-imported-*` as well.
- Supervisors have six new questions and three optional fields, and keep the files `cell.checked`, an OSD's `monitors` and an etcd member's `own-store`. They set an OSD's flag `noin`.
