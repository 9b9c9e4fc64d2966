#!/usr/bin/python3
"""After `journal_mode=OFF` and then `WAL`, an attached database still has no journal, so what was rolled back is committed.

It takes a main database that is local or in memory, a trace callback of the application's own, and a pragma that names no database.
Cause: SQLite keeps the old mode for a file without shared memory, and tells only the main file of such a pragma.
"""
from lib import *

serve()


def seats(name, main, has_callback):
    app = sqlite3.connect(main, uri=True, isolation_level=None)
    app.execute("ATTACH 'file:%s?vfs=pagefold' AS shop" % name)
    has_callback and app.set_trace_callback(lambda sql: None)
    app.executescript('PRAGMA journal_mode = OFF; CREATE TABLE shop.seat(n UNIQUE); INSERT INTO seat VALUES (1)')
    if not failed(attempt(app, 'PRAGMA journal_mode = WAL')):
        app.executescript('BEGIN; SAVEPOINT s; INSERT INTO seat VALUES (2); ROLLBACK TO s; COMMIT')
    return [n for n, in elsewhere(name, 'SELECT n FROM seat')]


need(seats('control', ':memory:', False) == [1], 'it shows without a callback')
saved = {'memory': seats('memory', ':memory:', True), 'local': seats('local', TMP + '/main.db', True)}
verdict(any(it != [1] for it in saved.values()), 'seat 2 was rolled back; saved, by the kind of main database: %s' % saved)
