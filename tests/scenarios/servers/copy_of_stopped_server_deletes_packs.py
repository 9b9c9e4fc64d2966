#!/usr/bin/python3
"""A server on a copy of etcd that has the stopped original's URLs and --packs deletes packs that the original needs.

Cause: it sees just what the original would after a restart (journal/copies-of-a-cluster.md).
"""
import glob
import os
import signal
import subprocess

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect

store, url = etcd(7710)
first = serve(7701, '--etcd', url, '--packs', TMP + '/packs', data=TMP + '/first')
connect('shop').execute('CREATE TABLE t(a)')
need(pf('gc', 'shop').returncode == 0, 'gc failed')
packs = glob.glob(TMP + '/packs/*/*/*.pack')
need(packs, 'nothing was folded')
store.send_signal(signal.SIGSTOP)
subprocess.run(['cp', '-a', TMP + '/etcd7710', TMP + '/etcd7720'], check=True)
store.send_signal(signal.SIGCONT)
first.terminate(), first.wait()
store.kill(), store.wait()
os.rename(TMP + '/etcd7710', TMP + '/original')
os.rename(TMP + '/etcd7720', TMP + '/etcd7710')
serve(7702, '--etcd', etcd(7710)[1], '--packs', TMP + '/packs', data=TMP + '/copy')
pf('drop', 'shop', '--forever', '--yes')
verdict(not all(map(os.path.exists, packs)), "`drop --forever` on the copy deleted the original's packs")
