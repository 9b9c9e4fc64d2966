#!/usr/bin/python3
"""A backup lacks a pack, which a collection wrote, and whose versions the pack store has in other layers. Its later commits are not recovered. The command fails, and names the pack.

Cause: `Rescue::choose` in recovery/src/rescue.rs cuts the backup's checkpoint back before the copy, in which the layer would be rebuilt."""
from lib import *

old = server('data')
add_rows('shop', 1, size=300000)
must('gc', 'shop')
run('shop', 'UPDATE t SET filling = randomblob(300000)')
must('gc', 'shop')
stop(old)
shutil.copytree(TMP + '/data/packs', TMP + '/new/packs')
server('data', port=old.port)
# Collection leaves one base, of the version at which the pack store's copy ends.
must('retention', 'shop', '1s')
end = time.time() + 60
while len(json.loads(must('log', 'shop', '--json'))) > 1:
    time.time() < end or give_up('nothing was collected')
    time.sleep(1), must('gc', 'shop')
must('retention', 'shop', '30d')
add_rows('shop', 5)
must('backup', '--to', TMP + '/backup')
os.remove(max(packs(TMP + '/backup'), key=os.path.getsize))
server('new')
show('recover', '--yes', '--from', TMP + '/backup')
rows = ask('shop')
verdict(rows != 6, 'the backup and the pack store have 6 rows between them, and the database gives %s' % rows)
