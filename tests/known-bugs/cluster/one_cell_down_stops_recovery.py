#!/usr/bin/python3
"""While any one cell is down, `list --dropped`, a first backup to a new place and `recover` fail for the databases of the other cells too.

Two cells, each an etcd and a folder, and the second goes down. Breaks docs/operations.md: "a cell that is down takes only its own databases with it".

Cause: these ask for the whole inventory (`Partial::whole`), or list folders that belong to no database, which needs every cell (store/src/cells.rs).
"""
from lib import *

sh('ip link set lo up')
os.environ['PAGEFOLD_URL'] = 'pagefold://127.0.0.1:7433'
groups = [etcd(), etcd()]
serve(groups, ['cell0', 'cell1'])
names = ['db%d' % n for n in range(16)]
for name in names:
    need(30, lambda: sql(name, 'CREATE TABLE IF NOT EXISTS t(x)'), 'a commit')
gone, dropped, *_ = [name for name in names if json.loads(pf('info', name, '--json').stdout)['group'] == 0]
for words in (['backup', '--to', TMP + '/backup'], ['drop', dropped], ['drop', gone, '--forever', '--yes']):
    must(*words)

etcds[groups[1]].kill()
os.rename(TMP + '/cell1', TMP + '/away')
# A link to itself fails listings too.
os.symlink('cell1', TMP + '/cell1')


def attempt(*words):
    done = pf(*words, limit=90, PAGEFOLD_TIMEOUT='5')
    say('%s exits %d: %s' % (words[0], done.returncode, done.stderr.strip()[-200:]))
    return done.stdout


is_listed = dropped in attempt('list', '--dropped')
attempt('backup', '--to', TMP + '/new')
attempt('recover', '--from', TMP + '/backup', '--only', gone, '--yes')
works = {
    'list --dropped': is_listed,
    'a first backup': bool(sh('find %s -path "%s/new/*.pack"' % (TMP, TMP))),
    'recover': pf('info', gone).returncode == 0,
}
failed = [what for what, ok in works.items() if not ok]
verdict(failed, 'with the second cell down, these do nothing for the first: %s' % (', '.join(failed) or 'none'))
