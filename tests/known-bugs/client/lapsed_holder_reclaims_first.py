#!/usr/bin/python3
"""A process whose predicate lock lapsed while it was cut off gets it back after a failover, and the true holder loses a row that it was given.

Both have an INSERT ... RETURNING open, with the same id. The cut ends in the next owner's grace period, and the true holder arrives a
second later, which is in time. It hears of the loss at its next use. In the control the first process has died meanwhile.
The cut is an owner on a port that the first does not know.
Cause: a new owner has no record of predicate locks (crates/server/src/owner/lock_recovery.rs), and a client can't tell a cut from a slow failover.
"""
from lib import *

HOLDER = '''
db = connect(sys.argv[1], timeout=30)
insert = lambda: db.execute('INSERT INTO orders(who) VALUES (?) RETURNING id', [sys.argv[2]])
for _ in range(5):      # Until it takes a predicate lock, and not the exclusive one.
    insert().fetchall()
db.execute('DELETE FROM orders')
cursor = insert()
print(cursor.lastrowid, flush=True), input(), cursor.close()
'''


def saved_rows(name, first_dies):
    near = serve('--force-rows', data=name)
    elsewhere(name, 'CREATE TABLE orders(id INTEGER PRIMARY KEY, who)')
    first = python(HOLDER, name, 'lapsed')
    given = first.stdout.readline()
    kill(near)
    far = serve('--force-rows', data=name)
    os.environ['PAGEFOLD_URL'] = '%s,127.0.0.1:%d' % (far.url, near.port)
    second = python(HOLDER, name, 'true', env=dict(os.environ, PAGEFOLD_TIMEOUT='5s'))
    need(given and second.stdout.readline() == given, 'they were not given the same id')
    first_dies and kill(first)
    second.send_signal(signal.SIGSTOP), kill(far)
    last = serve('--force-rows', data=name, port=near.port)
    time.sleep(1), second.send_signal(signal.SIGCONT), time.sleep(4)
    holders = [first] * (not first_dies) + [second]
    for holder in holders:
        print(file=holder.stdin, flush=True)
    for holder in holders:
        holder.wait(30)
    saved = elsewhere(name, 'SELECT who FROM orders')
    kill(last)
    return saved


saved = saved_rows('control', True)
need(saved == [('true',)], 'the control failed: %s' % saved)
saved = saved_rows('cut', False)
verdict(('true',) not in saved, 'the saved rows are %s' % saved)
