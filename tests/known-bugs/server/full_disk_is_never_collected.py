#!/usr/bin/python3
"""A lone server whose disk has filled with history never collects it, and never commits again, if the database is over a few tens of MB.

A disk of 300 MB, a database of 60 MB. Updates fill the disk, and all of that history then expires. Breaks "a full disk gives a busy error, and ends by itself".

Cause: collection first writes the whole database anew (history/src/collect.rs, flatten), and commits leave it 10 MB (store/src/space.rs).
With a second argument, `control`, the database has 2 MB. It needs a mount namespace.
"""
import os, sys
if not os.environ.get('PAGEFOLD_BUG_INSIDE'):
    unshare = ['unshare', '--mount'] + (['--map-root-user'] if os.geteuid() else [])
    os.execvpe('unshare', unshare + [sys.executable, '-B'] + sys.argv, dict(os.environ, PAGEFOLD_BUG_INSIDE='1'))
from lib import *


def fails(row):
    try:
        db.execute('REPLACE INTO t(rowid, x) VALUES (?, randomblob(200000))', [row])
    except sqlite3.Error:
        return why(db)


disk, rows = TMP + '/disk', 10 if sys.argv[2:] == ['control'] else 300
os.mkdir(disk)
subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=300m', 'disk', disk], check=True)
cleanups.append(lambda: subprocess.run(['umount', '-l', disk]))
serve(7958, data=disk + '/data')
db = connect('shop', timeout=5)
db.execute('CREATE TABLE t(x)')
need('disk is full' in next(filter(None, (fails(n % rows) for n in range(5000))), ''), 'the disk did not fill')
need(pf('retention', 'shop', '2s').returncode == 0, 'the window')
end, saved = time.time() + 60, 0
# The log's file shrinks, which makes room for a few more.
while saved < 300 and time.time() < end:
    error = fails(0)
    saved += not error
    time.sleep(1 if error else 0.02)
verdict(saved < 300, 'a minute after all history has expired, a commit gives: %s. %s' % (error, pf('gc', 'shop').stderr.strip()))
