#!/usr/bin/python3
"""After one conflict `pagefold.transaction` never succeeds if the work shares a cursor and leaves rows unfetched.

The control is the same work with a cursor of its own.
"""
from rig.applications import serve
from rig.packages import must, with_python_package
from rig.script import need, verdict

serve()
out = must(with_python_package('''
    import subprocess, pagefold
    for how in 'control', 'cursor':
        db = pagefold.connect(how)
        db.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (1), (2), (3)')
        shared, runs = db.cursor(), []
        def work():
            cursor = shared if how == 'cursor' else db.cursor()
            cursor.execute('UPDATE t SET n = n * 2 WHERE n > 0')
            cursor.execute('SELECT n FROM t').fetchone()
            if not runs:
                subprocess.run(['sqlite3', ':memory:', '.load ' + pagefold.EXTENSION, '.open file:%s?vfs=pagefold' % how, 'UPDATE t SET n = n * 3'], check=True)
            runs.append(1)
        try: pagefold.transaction(db, work, timeout=5, repeatable=True); print('saved', len(runs))
        except Exception as error: print('%s: %r after %d runs' % (how, error, len(runs)))
''')).splitlines()
need(out[0] == 'saved 2', 'the control failed: %s' % out)
verdict(any(not it.startswith('saved') for it in out), '; '.join(out[1:]))
