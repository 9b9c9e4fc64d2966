#!/usr/bin/python3
"""etcd is copied after its cluster has stopped. With the same URLs and --packs, the copy deletes packs that the original needs.

Cause: it sees just what the original would after a restart (journal/copies-of-a-cluster.md).
The copy deletes the rows, and then tries each way to delete their history. The original must get all of them back.
"""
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


def switch(port, data, saved_as, next_one):
    global server, store
    server.terminate(), server.wait(), store.kill(), store.wait()
    os.path.exists(TMP + next_one) or subprocess.run(['cp', '-a', TMP + '/etcd7710', TMP + next_one], check=True)
    os.rename(TMP + '/etcd7710', TMP + saved_as), os.rename(TMP + next_one, TMP + '/etcd7710')
    store, url = etcd(7710)
    server = serve(port, '--etcd', url, '--packs', TMP + '/packs', data=TMP + data)


switch(7702, '/copy', '/original', '/copied')
(db := connect('shop')).execute('DELETE FROM t'), db.close()
pf('retention', 'shop', '1s')
time.sleep(2)
pf('gc', 'shop', '--purge')
pf('drop', 'shop', '--forever', '--yes')
pf('drop', 'shop')
pf('drop', 'shop', '--forever', '--yes')
switch(7701, '/first', '/copied', '/original')
said = [pf(*words).stderr for words in (['recover', '--yes'], ['undrop', 'shop'])]
said.append(pf('restore', 'shop', '--version', version).stderr)
found = pf('query', 'shop', 'SELECT count(*) FROM t', '--csv')
verdict(not found.stdout.strip().endswith(",12"), f"of its 12 rows, the original gets back {found.stdout!r}, after {said}")
