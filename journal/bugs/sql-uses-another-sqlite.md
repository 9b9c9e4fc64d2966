# `pagefold sql` left indexes that were corrupt for the applications' SQLite

**Found by** an independent tester of the operator's tools, on bcdbedd.

**How it showed.** After `CREATE INDEX i ON t(round(price, 2))`, or an index on a column added with `TEXT DEFAULT 0.00`, Debian's SQLite missed rows, and its `integrity_check` failed.
An `UPDATE` turned a default of `1.10` into `1.1`. The command said "applied".

**Cause.** It ran the file on its built-in SQLite 3.55, which computes those values otherwise than 3.40.

**Fix.** It loads the system's SQLite, as the applications do, and says which that is. `--sqlite` names another. The built-in one is used where the system has none that could use Pagefold.

**Test.** `a_migration_leaves_what_the_applications_own_sqlite_would`.

**Cost.** A file with SQL that is newer than the system's SQLite now needs `--sqlite built-in`.

**Still open.** Applications may have another SQLite than the operator's machine, as better-sqlite3 has. A database does not record which release writes it, since its header always says 3.40,
so the command can't tell. Refusing what releases compute differently was rejected: a plain `UPDATE` can, through an index that is there already. The script is `backups/sql_guesses_another_sqlite`.
