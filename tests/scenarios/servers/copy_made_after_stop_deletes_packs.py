#!/usr/bin/python3
"""etcd is copied after its cluster has stopped. With the same URLs and --packs, the copy deletes packs that the original needs.

Cause: it sees just what the original would after a restart (journal/copies-of-a-cluster.md).
The copy deletes the rows, tries each way to delete their history, and collects after the window has passed. Every pack of the
original must still be there, and it must get all of its rows back.
"""
import glob
import os
import subprocess
import time

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect

os.environ['PAGEFOLD_TIMEOUT'] = '20s'
store, url = etcd(7710)
server = serve(7701, '--etcd', url, '--packs', TMP + '/packs', data=TMP + '/first')
db = connect('shop')
db.execute('CREATE TABLE t(a)')
for _ in range(12):
    db.execute('INSERT INTO t VALUES (randomblob(2000))')
    need(pf('gc', 'shop').returncode == 0, 'gc failed')
version = db.execute('PRAGMA pagefold_version').fetchone()[0]
db.close()
connect('brief').execute('CREATE TABLE t AS SELECT randomblob(200000) AS a').connection.close()
need(pf('retention', 'brief', '2s').returncode == 0 and pf('gc', 'brief').returncode == 0, 'gc failed')


def switch(port, data, saved_as, next_one):
    global server, store
    server.terminate(), server.wait(), store.kill(), store.wait()
    packs = glob.glob(TMP + '/packs/*/*/*.pack')
    os.path.exists(TMP + next_one) or subprocess.run(['cp', '-a', TMP + '/etcd7710', TMP + next_one], check=True)
    os.rename(TMP + '/etcd7710', TMP + saved_as), os.rename(TMP + next_one, TMP + '/etcd7710')
    store, url = etcd(7710)
    server = serve(port, '--etcd', url, '--packs', TMP + '/packs', data=TMP + data)
    return packs


packs = switch(7702, '/copy', '/original', '/copied')
(db := connect('shop')).execute('DELETE FROM t'), db.close()
(db := connect('brief')).executescript('DELETE FROM t; VACUUM'), db.close()
pf('retention', 'shop', '1s')
time.sleep(12)
pf('gc', 'brief')
pf('gc', 'shop')
pf('gc', 'shop', '--purge')
pf('drop', 'shop', '--forever', '--yes')
pf('drop', 'shop')
pf('drop', 'shop', '--forever', '--yes')
if deleted := [it for it in packs if not os.path.exists(it)]:
    verdict(True, f"the copy has deleted {len(deleted)} of the original's {len(packs)} packs")
switch(7701, '/first', '/copied', '/original')
said = [pf(*words).stderr for words in (['recover', '--yes'], ['undrop', 'shop'])]
said.append(pf('restore', 'shop', '--version', version).stderr)
found = pf('query', 'shop', 'SELECT count(*) FROM t', '--csv')
if not found.stdout.strip().endswith(",12"):
    verdict(True, f"of its 12 rows, the original gets back {found.stdout!r}, after {said}")
said = [pf(*words).stderr for words in (['retention', 'brief', '1d'], ['restore', 'brief', '--version', 1])]
found = pf('query', 'brief', 'SELECT length(a) FROM t', '--csv')
verdict(not found.stdout.strip().endswith(",200000"), f"of its expired row, the original gets back {found.stdout!r}: {said}")
