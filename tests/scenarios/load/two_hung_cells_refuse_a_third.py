#!/usr/bin/python3
"""While the pack stores of two cells hang, a commit to a healthy third cell is refused, once those two have filled the server's log.

One server has databases of all three. Two cells have a small S3 each, which is paused as a Ceph is that has lost its quorum.
In the control, only one of them has filled the log.
Cause: `Archive::used` in crates/history/src/archive.rs leaves out only the fullest of the other cells, so that memory has a bound.
"""
import os, signal, sqlite3
from rig.etcd import etcd_at as etcd
from rig.programs import pf, serve_at as serve
from rig.script import TMP, in_thread, need, verdict
from rig.stores import connect, small_s3, why
import json

stores = [small_s3(port) for port in (7948, 7949)]
groups = [word for port in (7950, 7952, 7954) for word in ('--etcd', etcd(port)[1])]
cells = [TMP + '/cell0'] + [url for _, url in stores]
serve(7956, *groups, env=dict(os.environ, PAGEFOLD_PACKS='\n'.join(cells)))

by_cell = [[], [], []]
for number in range(60):
    db = connect('db%d' % number, timeout=20)
    db.execute('CREATE TABLE t(x)')
    by_cell[int(json.loads(pf('info', 'db%d' % number, '--json').stdout)['id'][:4], 16)].append(db)
need(min(map(len, by_cell)) >= 4, 'a cell has too few databases')
for store, _ in stores:
    store.send_signal(signal.SIGSTOP)


def refusal(db, commits):
    try:
        for _ in range(commits):
            db.execute('REPLACE INTO t(rowid, x) VALUES (1, randomblob(800000))')
    except sqlite3.Error:
        return why(db)


def fill(cell):
    for thread in [in_thread(refusal, db, 500) for db in by_cell[cell]]:
        thread.join()


fill(1)
control = refusal(by_cell[0][0], 10)
need(not control, 'the control was refused: %s' % control)
fill(2)
refused = refusal(by_cell[0][1], 10)
verdict(refused, 'a database of the healthy cell: %s' % (refused or 'all is well'))
