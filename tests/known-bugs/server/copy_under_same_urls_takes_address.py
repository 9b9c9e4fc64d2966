#!/usr/bin/python3
"""A server on a copy of etcd that has the original's URLs takes commits at an address that the stopped original has given up.

Cause: it sees just what the original would after a restart (journal/copies-of-a-cluster.md).
"""
import os
import signal
import sqlite3
import subprocess

from rig.etcd import etcd_at as etcd
from rig.programs import serve_at as serve
from rig.script import TMP, verdict
from rig.stores import connect, why

os.environ['PAGEFOLD_TIMEOUT'] = '5s'
store, url = etcd(7710)
second = serve(7702, '--etcd', url, '--packs', TMP + '/packs', data=TMP + '/second')
first = serve(7701, '--etcd', url, '--packs', TMP + '/packs', data=TMP + '/first')
db = connect('shop')
db.execute('CREATE TABLE t(a)')
second.terminate(), second.wait()
db.execute('SELECT * FROM t').fetchall()
store.send_signal(signal.SIGSTOP)
subprocess.run(['cp', '-a', TMP + '/etcd7710', TMP + '/etcd7720'], check=True)
subprocess.run(['cp', '-a', TMP + '/packs', TMP + '/copied-packs'], check=True)
store.send_signal(signal.SIGCONT)
first.kill(), first.wait()
store.kill(), store.wait()
os.rename(TMP + '/etcd7710', TMP + '/original')
os.rename(TMP + '/etcd7720', TMP + '/etcd7710')
serve(7702, '--etcd', etcd(7710)[1], '--packs', TMP + '/copied-packs', data=TMP + '/copy')
try:
    db.execute('INSERT INTO t VALUES (1)')
except sqlite3.Error:
    verdict(False, 'the commit was refused: ' + why(db))
verdict(True, 'with no server of its own cluster running, a commit was acknowledged')
