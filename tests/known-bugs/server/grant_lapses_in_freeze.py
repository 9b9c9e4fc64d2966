#!/usr/bin/python3
"""A waiter is frozen, is granted the exclusive lock, and loses it after 3 s. When it wakes, its BEGIN EXCLUSIVE succeeds beside the true holder.

Its COMMIT is busy, and nothing of it is saved. Breaks "while one connection has the lock, no other has it".
Cause: the extension takes a grant as it finds it in the socket, however long it has lain there (client/src/session.rs, `await_turn`).
"""
from lib import *

if len(sys.argv) > 2:
    db = connect('d', timeout=30)
    db.execute('SELECT * FROM t').fetchall()
    print('asking', flush=True)
    db.execute('BEGIN EXCLUSIVE')
    print('began', flush=True)
    os._exit(0)

serve(7433)
holder = connect('d', timeout=30)
holder.executescript('CREATE TABLE t(n); INSERT INTO t VALUES (0); BEGIN EXCLUSIVE; UPDATE t SET n = n + 1')
waiter = subprocess.Popen([sys.executable, '-B', __file__, BIN, 'waiter'], stdout=subprocess.PIPE, text=True)
children.append(waiter)
waiter.stdout.readline()
time.sleep(0.5)
waiter.send_signal(signal.SIGSTOP)
time.sleep(0.1)
for sql in 'COMMIT', 'BEGIN EXCLUSIVE', 'UPDATE t SET n = n + 1':
    holder.execute(sql)
waiter.send_signal(signal.SIGCONT)
said = []
in_thread(lambda: said.append(waiter.stdout.readline()))
time.sleep(1)
has_begun = said == ['began\n']
verdict(has_begun, "the waiter's BEGIN EXCLUSIVE %s beside the holder" % ('succeeded' if has_begun else 'waited'))
