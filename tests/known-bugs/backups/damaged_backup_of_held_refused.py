#!/usr/bin/python3
"""A held database is not recovered from a backup that has later commits than the pack store, and damage that the pack store can't make good.

Here the damage is to a version from before the hold, which the pack store has collected, and which no later version needs. The command fails,
and says to recover without --from. The backup's copy can then be had beside the database, with `--history`.

Cause: a server takes layers that are not copies of its own only if they are whole (`Run::agrees` in history/src/checkpoint/compare.rs), since
whoever hands them in could have damaged them."""
import json, os, shutil, time
from rig.backups import add_rows, ask, must, packs, run, server, show
from rig.processes import kill as stop
from rig.script import TMP, give_up, verdict

old = server('data')
add_rows('shop', 1, size=300000)
run('shop', 'DELETE FROM t')
must('backup', '--to', TMP + '/backup')
must('retention', 'shop', '1s')
end = time.time() + 60
while len(json.loads(must('log', 'shop', '--json'))) > 1 or sum(map(os.path.getsize, packs(TMP + '/data/packs'))) > 100000:
    time.time() < end or give_up('nothing was collected')
    time.sleep(1), must('gc', 'shop')
must('retention', 'shop', '30d')
must('hold', 'shop', '--until', '2099-01-01T00:00:00Z')
stop(old)
shutil.copytree(TMP + '/data/packs', TMP + '/new/packs')
server('data', port=old.port)
add_rows('shop', 5)
must('backup', '--to', TMP + '/backup')
with open(max(packs(TMP + '/backup'), key=os.path.getsize), 'r+b') as pack:
    pack.seek(150000), pack.write(b'damage')
server('new')
show('recover', '--yes', '--from', TMP + '/backup')
rows = ask('shop')
verdict(rows != 5, 'the backup has 5 rows that can be read, and the database gives %s' % rows)
