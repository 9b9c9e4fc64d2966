#!/usr/bin/python3
"""After a failover, one process whose predicate lock can't be given back stops every writer of the database.

It was cut off with an INSERT ... RETURNING open, another writer took its id, and the cut ends in a later owner's grace period. Its own commit
waits for that period to end, like everybody's, so this lasts until PAGEFOLD_TIMEOUT after it has reset the statement.
In the control it has died meanwhile. The cut is an owner on a port that it does not know.
Cause: the extension sends a refused claim again with each heartbeat (`reclaim` in crates/client/src/net/heartbeat.rs), and each claim
lengthens the grace period (`restore_predicate_lock` in crates/server/src/owner/lock_recovery.rs).
"""
from lib import *

HOLDER = '''
db = connect(sys.argv[1], timeout=30)
insert = lambda: db.execute("INSERT INTO orders(who) VALUES ('holder') RETURNING id")
for _ in range(5):      # Until it takes a predicate lock, and not the exclusive one.
    insert().fetchall()
cursor = insert()
print(cursor.lastrowid, flush=True), input(), cursor.close()
'''


def can_write(name, holder_dies):
    near = serve('--force-rows', data=name)
    elsewhere(name, 'CREATE TABLE orders(id INTEGER PRIMARY KEY, who)', 'CREATE TABLE other(v)')
    holder = python(HOLDER, name)
    given = int(holder.stdout.readline())
    kill(near)
    far = serve('--force-rows', data=name)
    elsewhere(name, 'BEGIN EXCLUSIVE', "INSERT INTO orders VALUES (%d, 'rival')" % given, 'COMMIT')
    kill(far)
    holder_dies and kill(holder)
    serve('--force-rows', data=name, port=near.port)
    time.sleep(2)
    holder_dies or print(file=holder.stdin, flush=True)
    try:
        return python("connect(sys.argv[1], timeout=60).execute('INSERT INTO other VALUES (1)')", name).wait(20) == 0
    except subprocess.TimeoutExpired:
        return False


need(can_write('control', True), 'the control failed')
is_saved = can_write('cut', False)
verdict(not is_saved, 'a write to another table was %s within 20 s of the failover' % ('saved' if is_saved else 'not saved'))
