#!/usr/bin/python3
"""A machine has no file for a database that was set up elsewhere after `run` started. A program that then sets it up again empties it.

In the control the database is set up first. Cause: `run` asks the cluster only as it starts, and nothing of ours answers `stat`.
"""
from lib import *

serve()
PROGRAM = '''
    import os, sqlite3
    print('started'); input()
    is_new = not os.path.exists('app.db')
    db = sqlite3.connect('app.db')
    if is_new: db.executescript('DROP TABLE IF EXISTS orders; CREATE TABLE orders(n)')
    db.execute('INSERT INTO orders VALUES (1)'); db.commit()
    print(db.execute('SELECT count(*) FROM orders').fetchone()[0])
'''


def start(how, machine):
    os.mkdir(folder := '%s/%s-%s' % (TMP, how, machine))
    program = spawn(under_run('*.db=%s/*' % how) + python(PROGRAM), cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    need(program.stdout.readline(), 'the program did not start')
    return program


def order(program):
    return int(program.communicate('\n', timeout=120)[0])


need([order(start('control', machine)) for machine in ('first', 'second')] == [1, 2], 'the control failed')
left = [order(program) for program in [start('late', 'first'), start('late', 'second')]][-1]
verdict(left != 2, 'orders left of 2, once a second machine has taken one: %d' % left)
