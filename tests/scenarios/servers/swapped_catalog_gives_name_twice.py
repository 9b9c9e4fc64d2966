#!/usr/bin/python3
"""A name is created a second time, empty, if the first etcd group is swapped for a copy from a moment before its creation.

Cause: the server that gave the name has died, and the other has read nothing that the copy lacks (journal/cold-starts.md).
"""
import os
import signal
import sqlite3
import subprocess

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect, why

store, url = etcd(7710)
other = serve(7702, '--etcd', url, '--packs', TMP + '/packs', data=TMP + '/other')
need(pf('create', 'earlier').returncode == 0, 'the first database was not created')
other.send_signal(signal.SIGSTOP)
store.send_signal(signal.SIGSTOP)
subprocess.run(['cp', '-a', TMP + '/etcd7710', TMP + '/copy'], check=True)
store.send_signal(signal.SIGCONT)

giver = serve(7701, '--etcd', url, '--packs', TMP + '/packs', data=TMP + '/giver')
connect('shop').execute('CREATE TABLE t AS SELECT 1')
need(pf('gc', 'shop').returncode == 0, 'the commit did not reach the pack store')
for process in giver, store:
    process.kill()
    process.wait()
os.rename(TMP + '/etcd7710', TMP + '/original')
os.rename(TMP + '/copy', TMP + '/etcd7710')
etcd(7710)
other.send_signal(signal.SIGCONT)

db = None
try:
    db = connect('shop', '&url=127.0.0.1:7702&timeout=5s')
    tables = db.execute('SELECT count(*) FROM sqlite_schema').fetchone()[0]
except sqlite3.Error as error:
    verdict(False, f'the name was refused: {why(db) if db else error}')
verdict(tables == 0, f'shop has {tables} tables, and the pack store has its one')
