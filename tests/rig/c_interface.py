"""For scripts about single calls of SQLite's C interface, which they make through ctypes."""

import ctypes as C
import functools
import os
import sqlite3

from .connections import failed, in_new_process, load_extension
from .processes import sh
from .script import TMP, need, run_again

load_extension()

P = C.c_void_p
S = C.CDLL("libsqlite3.so.0")
S.sqlite3_errmsg.restype = S.sqlite3_column_text.restype = C.c_char_p
S.sqlite3_column_int64.restype = S.sqlite3_last_insert_rowid.restype = C.c_int64
ROW, DONE = 100, 101
_INTEGER, _NULL = 1, 5
_READ_WRITE_CREATE_URI = 0x46


def use_sqlite(variable):
    """Starts the script again with the SQLite whose folder that environment variable names."""
    folder = os.environ.get(variable)
    need(folder, f"set {variable} to a folder with that libsqlite3.so.0")
    if os.environ.get("LD_LIBRARY_PATH") != folder:
        run_again(LD_LIBRARY_PATH=folder)


def elsewhere(name, *statements):
    """Runs statements in a new process, and returns the rows of the last. None of them may fail."""
    rows = in_new_process(name, statements, 20, timeout=90)
    need(not failed(rows), f"another process could not run {statements!r}: {rows}")
    return [*map(tuple, rows)]


def local(name, wal=True, **options):
    """A plain file, as a control."""
    db = sqlite3.connect(f"{TMP}/{name}.db", isolation_level=None, **options)
    if wal:
        db.execute("PRAGMA journal_mode=WAL").fetchall()
    return db


_JUMP = """
#include <setjmp.h>
#include <string.h>
int sqlite3_busy_handler(), sqlite3_set_authorizer(), sqlite3_exec();
static int leave(void *place, int calls) { longjmp(*(jmp_buf *) place, 1); }
int jump(void *db, const char *sql) {
    jmp_buf place;
    if (setjmp(place)) return sqlite3_busy_handler(db, 0L, 0L), 1;
    sqlite3_busy_handler(db, leave, &place);
    return sqlite3_exec(db, sql, 0L, 0L, 0L), 0;
}
static int leave_at_pragma(void *place, int action) { return action == 19 ? leave(place, 0) : 0; }
int jump_at_pragma(void *db, const char *sql) {
    jmp_buf place;
    if (setjmp(place)) return 1;
    sqlite3_set_authorizer(db, leave_at_pragma, &place);
    return sqlite3_exec(db, sql, 0L, 0L, 0L), 0;
}
void sqlite3_progress_handler(), *sqlite3_next_stmt();
const char *sqlite3_sql();
static jmp_buf outside;
static const char *verb;
static int leave_in_verb(void *db) {
    const char *newest = sqlite3_sql(sqlite3_next_stmt(db, 0L));
    return newest && !strncmp(newest, verb, strlen(verb)) ? leave(&outside, 0) : 0;
}
int jump_in_verb(void *db, const char *sql, const char *wanted) {
    verb = wanted;
    if (setjmp(outside)) return sqlite3_progress_handler(db, 0, 0L, 0L), 1;
    sqlite3_progress_handler(db, 1, leave_in_verb, db);
    return sqlite3_exec(db, sql, 0L, 0L, 0L), 0;
}
void *sqlite3_rollback_hook();
int jump_at_rollback(void *db, const char *sql) {
    if (setjmp(outside)) return sqlite3_rollback_hook(db, 0L, 0L), 1;
    sqlite3_rollback_hook(db, leave, &outside);
    return sqlite3_exec(db, sql, 0L, 0L, 0L), 0;
}
"""


@functools.cache
def _jumps() -> C.CDLL:
    sh(f"cc -std=gnu17 -shared -fPIC -o {TMP}/jump.so -x c - -l:libsqlite3.so.0", input=_JUMP)
    return C.CDLL(f"{TMP}/jump.so")


def jump_out_of_authorizer(db: "Db", sql: str) -> None:
    """Runs statements, and leaves the authorizer by `longjmp` at the first pragma. The connection can't be used again."""
    need(_jumps().jump_at_pragma(db.p, sql.encode()), "no pragma was prepared")


def jump_out_of_progress_handler(db: "Db", sql: str, verb: str = "PRAGMA") -> None:
    """Runs statements, and leaves the progress handler by `longjmp` in the first that has this verb, be it the extension's."""
    need(_jumps().jump_in_verb(db.p, sql.encode(), verb.encode()), f"no {verb} ran")


def jump_out_of_rollback_hook(db: "Db", sql: str) -> None:
    """Runs statements, and leaves the rollback hook by `longjmp`."""
    need(_jumps().jump_at_rollback(db.p, sql.encode()), "nothing was rolled back")


def jump_out_of_wait(db: "Db", sql: str) -> None:
    """Runs a statement that has to wait, and leaves its busy handler by `longjmp`, as Ruby's `Timeout` does."""
    need(_jumps().jump(db.p, sql.encode()), "the busy handler was not called")


class Db:
    """A connection whose statements can be prepared, stepped and reset one call at a time."""

    def __init__(self, name, extra="", timeout=5000, vfs=None):
        self.p = P()
        uri = name if name[0] in "/:" or vfs else f"file:{name}?vfs=pagefold{extra}"
        self.check(S.sqlite3_open_v2(uri.encode(), C.byref(self.p), _READ_WRITE_CREATE_URI, vfs))
        S.sqlite3_extended_result_codes(self.p, 1)
        S.sqlite3_busy_timeout(self.p, timeout)

    @property
    def in_transaction(self):
        return not S.sqlite3_get_autocommit(self.p)

    def check(self, code):
        if code:
            error = sqlite3.OperationalError(S.sqlite3_errmsg(self.p).decode())
            error.sqlite_errorcode, error.sqlite_errorname = code, f"code {code}"
            raise error

    def prepare(self, sql):
        return Statement(self, sql)

    def execute(self, sql):
        statement = self.prepare(sql)
        try:
            return Rows(statement.fetchall())
        finally:
            statement.finalize()

    def close(self):
        return S.sqlite3_close_v2(self.p)


class Rows(list):
    def fetchall(self):
        return list(self)


class Statement:
    def __init__(self, db, sql):
        self.db, self.p = db, P()
        db.check(S.sqlite3_prepare_v2(db.p, sql.encode(), -1, C.byref(self.p), None))

    def step(self):
        return S.sqlite3_step(self.p)

    def reset(self):
        return S.sqlite3_reset(self.p)

    def finalize(self):
        return S.sqlite3_finalize(self.p)

    def row(self):
        return tuple(map(self._value, range(S.sqlite3_column_count(self.p))))

    def _value(self, column):
        kind = S.sqlite3_column_type(self.p, column)
        if kind == _INTEGER:
            return S.sqlite3_column_int64(self.p, column)
        return None if kind == _NULL else S.sqlite3_column_text(self.p, column).decode(errors="replace")

    def fetchall(self):
        rows = []
        while (code := self.step()) == ROW:
            rows.append(self.row())
        try:
            if code != DONE:
                self.db.check(code)
        finally:
            self.reset()
        return rows
