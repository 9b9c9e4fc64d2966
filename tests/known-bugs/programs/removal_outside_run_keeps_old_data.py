#!/usr/bin/python3
"""A listed file is removed or replaced from outside `pagefold run`, and the program goes on with the old data, with no error.

  - folder: a tenant's whole folder is removed, and a new tenant of that name finds the last one's rows.
  - replaced: a file that was imported without --retire, and so has no note, is replaced while no program runs. `run` only warns.
In the control only the file is removed, and the next open fails.
Cause: a change is noticed by `FILE.noted` or `FILE.imported` beside the file, and in these cases there is neither.
"""
from lib import *

serve()
PROGRAM = '''
    import sqlite3, sys
    db = sqlite3.connect('tenant/app.db', isolation_level=None)
    db.execute('CREATE TABLE IF NOT EXISTS booking(guest)'), db.executemany('INSERT INTO booking VALUES (?)', zip(sys.argv[1:]))
    print(*[guest for guest, in db.execute('SELECT guest FROM booking')])
'''
file = lambda name: '%s/%s/tenant/app.db' % (TMP, name)


def run(name, *added):
    os.makedirs(os.path.dirname(file(name)), exist_ok=True)
    return call(under_run('%s=%s' % (file(name), name)) + python(PROGRAM, *added), cwd=TMP + '/' + name)


must(run('control', 'old')), os.remove(file('control'))
need('old' not in run('control').stdout, 'the control failed')
must(run('folder', 'old')), shutil.rmtree(TMP + '/folder/tenant')
for path, guest in (file('replaced'), 'old'), (TMP + '/new.db', 'new'):
    local(path, "CREATE TABLE booking AS SELECT '%s' AS guest" % guest).close()
must(pf('import', file('replaced'), 'replaced')), os.replace(TMP + '/new.db', file('replaced'))
stale = [name for name in ('folder', 'replaced') if 'old' in run(name).stdout]
verdict(stale, 'the program read the old rows, with no error: %s' % stale)
