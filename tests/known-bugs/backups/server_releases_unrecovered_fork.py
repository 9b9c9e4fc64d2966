#!/usr/bin/python3
"""A server deletes the packs that a lost fork shares with its parent if an admin asks it to, even if the fork is held.

The commit store is lost, and only the parent is recovered in place. `Release` is then sent for the parent's old id, as an earlier
release's `recover --from BACKUP --release` does, or any admin could. The fork can no longer be recovered. The control sends none.

Cause: only this release's command looks for forks that have not come back. `Archive::release` (history/src/sweep.rs) goes by the commit
store's fork references, which were lost, and by the holds of the released id alone."""
from forge import *

RELEASE = 11
old = server('old', '--packs', TMP + '/packs')
add_rows('shop', 50)
must('gc', 'shop')
parent = int(json.loads(must('info', 'shop', '--json'))['id'], 16)
must('fork', 'shop', 'trial')
must('hold', 'trial', '--until', '2099-01-01T00:00:00Z')
add_rows('trial', 5, 'only in the fork')
must('gc', 'trial')
# The parent goes on, and merges the layers that the two share.
for _ in range(12):
    add_rows('shop', 1)
    must('gc', 'shop')
stop(old)
shutil.copytree(TMP + '/packs', TMP + '/control-packs')

server('control', '--packs', TMP + '/control-packs')
must('recover', '--yes')
ask('trial') == 55 or give_up('the control did not bring the fork back')

new = server('new', '--packs', TMP + '/packs')
must('recover', '--only', 'shop', '--yes')
os.environ['PAGEFOLD_TOKEN'] = 'none is needed'
Steps(new.port).ask(RELEASE, num(parent))
del os.environ['PAGEFOLD_TOKEN']
show('recover', '--yes')
rows = ask('trial', 'SELECT count(filling) FROM t')
verdict(rows != 55, 'the held fork, which had 55 rows, gives: %s' % rows)
