#!/usr/bin/python3
"""A drop's time is up, and the commit store is lost before the orphan scan has purged it. `recover` passes over it and leaves no tombstone.
So `--release` never deletes its packs. A backup that had not seen the drop never hears of it, and brings the database back live.

Cause: `plan` in recovery/src/recover/plan.rs neither fences nor ends such a database, and `keep_the_rest` in backup.rs heeds only tombstones.
With `control` the drop's time is not up."""
from lib import *

first = server('first', '--packs', TMP + '/packs')
add_rows('shop', 3)
add_rows('old', 3, 'secret')
must('retention', 'old', '1h' if 'control' in sys.argv else '2s')
number = json.loads(must('info', 'old', '--json'))['id']
must('backup', '--to', TMP + '/backup')
must('drop', 'old')
# Until the pack store shows that the cluster has seen that time come.
time.sleep(3)
add_rows('shop', 1)
must('gc', 'shop')
stop(first)
if not glob.glob(TMP + '/packs/%s/*/*.pack' % number):
    give_up('the orphan scan came first')

server('second', '--packs', TMP + '/packs')
show('recover', '--yes', '--release')
is_known = 'old' in must('list', '--dropped')
for _ in range(2):
    show('backup', '--to', TMP + '/backup')
    time.sleep(3)
show('recover', '--yes', '--release')
left = [] if is_known else glob.glob(TMP + '/packs/%s/*/*.pack' % number)

server('third')
show('recover', '--from', TMP + '/backup')
live = [it['name'] for it in json.loads(must('list', '--json'))]
verdict('old' in live or left, 'the backup brings back %s live, and the cluster keeps %d packs that it lists nowhere' % (live, len(left)))
