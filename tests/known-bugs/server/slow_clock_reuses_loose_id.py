#!/usr/bin/python3
"""A holder is cut off with a loose AUTOINCREMENT id, and its predicate lock lapses. Another writer adds that id and a higher one, and deletes both, in one transaction. The owner,
whose clock is behind, is lost, and the holder comes back in the next one's grace period. The id is saved a second time.

In the control the clock is right. The cut is an owner on a port that the holder does not know.
Cause: a new owner compares the time of the last commit with its own clock (`may_have_overtaken` in crates/server/src/owner/lock_recovery.rs),
and its search of the history finds only a row that some version has had, or an id at which the sequence has stood.
"""
from lib import *

if len(sys.argv) > 2:
    db = connect('d', timeout=30)
    insert = lambda: db.execute("INSERT INTO orders(who) VALUES ('holder') RETURNING id")
    for _ in range(5):      # Until it takes a predicate lock, and not the exclusive one.
        insert().fetchall()
    cursor = insert()
    print(cursor.lastrowid, flush=True), sys.stdin.read(), cursor.close()
    sys.exit()


def is_reused(port, seconds_behind):
    def owner(port, shift):
        server, set_shift = serve_with_own_clock(port, '--force-rows', data=data)
        set_shift(shift)
        return server

    data = TMP + '/data%d' % port
    server = owner(port, -seconds_behind)
    connect('d').execute('CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, who)')
    need(pf('set', 'd', 'ids', 'loose').returncode == 0, 'ids could not be set')
    holder = subprocess.Popen([sys.executable, '-B', __file__, BIN, 'holder'], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    children.append(holder)
    given = int(holder.stdout.readline())
    server.kill(), server.wait()
    server = owner(port + 1, -seconds_behind)
    connect('d', timeout=30).executescript("BEGIN; INSERT INTO orders VALUES (%d, 'rival'), (1000, 'rival'); DELETE FROM orders WHERE who = 'rival'; COMMIT" % given)
    server.kill(), server.wait()
    serve(port, '--force-rows', data=data)
    time.sleep(4), holder.communicate(timeout=60)
    return bool(connect('d').execute('SELECT * FROM orders WHERE id = ?', [given]).fetchall())


need(not is_reused(7702, 0), 'the id was used twice in the control')
shown = is_reused(7712, 60)
verdict(shown, 'AUTOINCREMENT gave the id %s' % ('twice' if shown else 'once'))
