#!/usr/bin/python3
"""sqlite3_serialize succeeds with zeros for the pages that it could not read, and only the connection's next use fails.

It takes a transaction under the application's own trace callback. Here the reads fail because the token has expired.
The controls are a plain transaction and one with an open cursor, in which the call fails.
Cause: SQLite ignores a failed read there. Elsewhere we read the file beforehand, from our trace callback, and interrupt the call.
That is left only where the extension must keep out of SQLite's private memory.
"""
import os

os.environ['PAGEFOLD_SQLITE_INTERNALS'] = 'off'
from lib import *

open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
token = lambda *more: pf('token', '--key', TMP + '/key', '--database', '*', '--access', 'write', *more).stdout.strip()
os.environ['PAGEFOLD_TOKEN'] = token()
serve('--token-keys', TMP + '/trusted')
names = 'control', 'cursor', 'callback'
for name in names:
    elsewhere(name, 'CREATE TABLE t(v)', 'INSERT INTO t VALUES (1), (2), (3)', 'CREATE TABLE big AS SELECT randomblob(2000000)')
short = token('--expires', '6s')
apps = {name: connect(name, '&token=' + short) for name in names}
apps['callback'].set_trace_callback(lambda sql: None)
for app in apps.values():
    app.execute('BEGIN'), app.execute('SELECT * FROM t').fetchall()
cursor = apps['cursor'].execute('SELECT * FROM t')
time.sleep(8)


def empty_pages(app):
    try:
        image = app.serialize()
    except sqlite3.Error:
        return 0
    return sum(not any(image[at:at + 4096]) for at in range(0, len(image), 4096))


counts = {name: empty_pages(app) for name, app in apps.items()}
need(not counts.pop('control') and not counts.pop('cursor'), 'a control failed')
verdict(any(counts.values()), 'pages of zeros in an image that was given with no error: %s' % counts)
