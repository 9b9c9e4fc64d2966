#!/usr/bin/python3
"""INSERT ... RETURNING outside a transaction gives its row, and its commit then fails. Only the connection's next use says so.

  token     the token expires after the row, and over 10 s before the reset
  pause     the process is stopped for over 3 s, and another writer takes the id
  close     the statement has the exclusive lock, and its connection is closed in good order, as by a proxy that the server does not know of
  outage    the commit reaches no owner within PAGEFOLD_TIMEOUT
Cause: SQLite commits only as the statement ends. An expiry, a pause, a close and an outage come after the row.
"""
from lib import *
open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
token = lambda *more: pf('token', '--key', TMP + '/key', '--database', '*', '--access', 'write', *more).stdout.strip()
os.environ['PAGEFOLD_TOKEN'] = token()
server = serve('--token-keys', TMP + '/trusted')
os.chdir(TMP)


def is_lost(name, extra='', meanwhile=lambda: None):
    elsewhere(name, 'CREATE TABLE t(id INTEGER PRIMARY KEY, who, v)')
    app = Db(name, extra, timeout=200)
    insert = app.prepare("INSERT INTO t(who, v) VALUES ('mine', 1) RETURNING id")
    has_row = insert.step() == ROW
    has_row and meanwhile()
    insert.finalize()
    app.close()
    return has_row and not elsewhere(name, "SELECT id FROM t WHERE who = 'mine'")


def rival(name):
    attempt(connect(name, timeout=1), "INSERT INTO t(who) VALUES ('theirs')")


def is_lost_in_pause():
    elsewhere('pause', 'CREATE TABLE t(id INTEGER PRIMARY KEY, who)')
    app = python("""cursor = connect('pause').execute("INSERT INTO t(who) VALUES ('mine'), ('mine') RETURNING id")\nprint(cursor.fetchone(), flush=True), input(), cursor.close()""")
    need(app.stdout.readline() == '(1,)\n', 'no row')
    app.send_signal(signal.SIGSTOP), time.sleep(4.5), rival('pause'), app.send_signal(signal.SIGCONT), app.communicate('\n', timeout=30)
    return not elsewhere('pause', "SELECT id FROM t WHERE who = 'mine'")


def is_lost_in_close():
    elsewhere('close', 'CREATE TABLE t(id INTEGER PRIMARY KEY, who)')
    app = python("""import socket
cursor = connect('close').execute("INSERT INTO t(who) VALUES ('mine'), ('mine') RETURNING id")
print(cursor.fetchone(), flush=True), input()
for number in range(3, 64):
    try:
        socket.fromfd(number, socket.AF_INET, socket.SOCK_STREAM).shutdown(socket.SHUT_WR)
    except OSError:
        pass
time.sleep(1), cursor.close()""")
    need(app.stdout.readline() == '(1,)\n', 'no row')
    other = python("""db = connect('close', timeout=20); print(flush=True); db.execute("INSERT INTO t(who) VALUES ('theirs')")""")
    other.stdout.readline(), time.sleep(1), app.communicate('\n', timeout=30), other.wait(30)
    return not elsewhere('close', "SELECT id FROM t WHERE who = 'mine'")


def is_lost_in_outage():
    elsewhere('outage', 'CREATE TABLE t(id INTEGER PRIMARY KEY, who)')
    app = python("""cursor = connect('outage').execute("INSERT INTO t(who) VALUES ('mine'), ('mine') RETURNING id")\nprint(cursor.fetchone(), flush=True), input(), cursor.close()""",
                 env=dict(os.environ, PAGEFOLD_TIMEOUT='2s'))
    need(app.stdout.readline() == '(1,)\n', 'no row')
    kill(server), app.communicate('\n', timeout=60), serve('--token-keys', TMP + '/trusted')
    return app.returncode == 0 and not elsewhere('outage', "SELECT id FROM t WHERE who = 'mine'")


need(not is_lost('control', meanwhile=lambda: rival('control')), 'a row is lost with no trigger')
lost = {'token': is_lost('token', '&token=' + token('--expires', '4s'), meanwhile=lambda: time.sleep(16)),
        'pause': is_lost_in_pause(),
        'close': is_lost_in_close(),
        'outage': is_lost_in_outage()}
verdict(any(lost.values()), 'the row was given and is not saved: %s' % lost)
