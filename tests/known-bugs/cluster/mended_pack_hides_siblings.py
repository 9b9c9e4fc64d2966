#!/usr/bin/python3
"""Repairing one pack that was recovered in place, after a cell has been added, makes a backup take its sound siblings for missing.

A cluster with two groups is recovered in place by one with a single group, which later grows by a cell. The packs of the old group 1 stay in the first
cell. One of them is lost, and `recover --verify` puts it back, in the new cell. From then on no backup to a new place succeeds.

Cause: `Cells::list` (store/src/cells.rs) falls back on the first cell only for a folder that is empty in its own.
"""
from lib import *
import glob

sh('ip link set lo up')
os.environ['PAGEFOLD_URL'] = 'pagefold://127.0.0.1:7433'
server = serve([etcd(), etcd()], ['cell0', 'cell0'])
for name in ['db%d' % n for n in range(30)]:
    need(30, lambda: sql(name, 'CREATE TABLE IF NOT EXISTS t(x)'), 'a commit')
    info = json.loads(pf('info', name, '--json').stdout)
    if info['group'] == 1:
        break
need(30, lambda: sql(name, 'REPLACE INTO t(rowid, x) VALUES (1, randomblob(20000000))'), 'a commit')
must('gc', name)

first = etcd()
server = serve([first], ['cell0'], server)
must('recover', '--yes')
serve([first, etcd()], ['cell0', 'cell1'], server)
must('backup', '--to', TMP + '/control')

layers = [glob.glob(it + '/*.pack') for it in glob.glob('%s/cell0/%s/*' % (TMP, info['id']))]
siblings = max(layers, key=len)
if len(siblings) < 2:
    raise Exception('no layer has two packs')
os.remove(siblings[0])
repair = pf('recover', '--from', TMP + '/control', '--verify', limit=90)
say('the repair exits %d: %s' % (repair.returncode, repair.stderr.strip()[:300]))
if not glob.glob('%s/cell?/%s' % (TMP, os.path.relpath(siblings[0], TMP + '/cell0'))):
    raise Exception('the pack was not put back')
backup = pf('backup', '--to', TMP + '/later', limit=90)
say(backup.stderr.strip()[:300])
verdict(backup.returncode, 'after a repair, with every pack sound, a backup to a new place exits with %d' % backup.returncode)
