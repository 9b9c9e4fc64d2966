#!/usr/bin/python3
"""Under a pattern with `*`, a second machine has no file for a database that exists. A program that then sets it up again empties it.

The control names the file in full. Cause: `run` can't put a note at every name that a pattern matches, and nothing of ours answers `stat`.
"""
from lib import *

serve()
PROGRAM = '''
    import os, sqlite3
    is_new = not os.path.exists('app.db')
    db = sqlite3.connect('app.db')
    if is_new: db.executescript('DROP TABLE IF EXISTS orders; CREATE TABLE orders(n)')
    db.execute('INSERT INTO orders VALUES (1)'); db.commit()
    print(db.execute('SELECT count(*) FROM orders').fetchone()[0])
'''


def orders(files, how):
    for machine in 'first', 'second':
        folder = '%s/%s-%s' % (TMP, how, machine)
        os.mkdir(folder)
        left = int(must(call(under_run(files) + python(PROGRAM), cwd=folder)))
    return left


need(orders('app.db=shop', 'control') == 2, 'the control failed')
left = orders('*.db=*', 'pattern')
verdict(left != 2, 'orders left of 2, once a second machine has started: %d' % left)
