#!/usr/bin/python3
"""`recover --from BACKUP --verify` exits with 0 and says nothing of a damaged database, if the backup lacks that database.

docs/recovery.md offers it to repair "all" that the cluster has. `late` was made after the backup, and has lost its packs.

Cause: `plan_beside` (recovery/src/recover/plan.rs) returns before it reads a database of which the backup has no checkpoint."""
from lib import *

first = server('data')
add_rows('shop', 5)
must('backup', '--to', TMP + '/backup')
add_rows('late', 50)
must('gc', 'late')
id = json.loads(must('info', 'late', '--json'))['id']
stop(first)
for pack in glob.glob('%s/data/packs/%s/*/*.pack' % (TMP, id)):
    os.remove(pack)
server('data')
done = show('recover', '--from', TMP + '/backup', '--verify')
show('verify', 'late', PAGEFOLD_TIMEOUT='3').returncode or give_up('late is not damaged')
verdict(done.returncode == 0 and 'late' not in done.stdout + done.stderr, 'with a damaged database, recover --verify exits with %d' % done.returncode)
