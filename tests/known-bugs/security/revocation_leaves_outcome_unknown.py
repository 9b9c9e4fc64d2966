#!/usr/bin/python3
"""A COMMIT that crosses the closing of a revoked token's connection reports an unknown outcome, and not SQLITE_AUTH, though nothing was saved.

The server closes a connection 10 s after its grant has ended. A relay stands for the network's delay: it keeps that close from the client
until the commit is on its way. The client then can't ask what became of it, since its token is refused.

Cause: the extension looks for a close before it sends a commit, but one can still be in flight, and `Resolve` needs a good token
(server/src/authorization.rs).
"""
from lib import *

port, relay_port = 7910, 7911
serve('--advertise', '127.0.0.1:%d' % relay_port, *keys(), port=port)
os.environ.update(PAGEFOLD_URL='pagefold://127.0.0.1:%d' % relay_port, PAGEFOLD_TIMEOUT='5')
listener, has_closed, is_committing = socket.create_server(('127.0.0.1', relay_port)), threading.Event(), threading.Event()


def relay(source, target, is_from_server):
    try:
        while data := source.recv(65536):
            if has_closed.is_set() and not is_from_server and b'the last row' in data:
                is_committing.set()
            target.sendall(data)
    except OSError:
        pass
    if is_from_server:
        has_closed.set()
        is_committing.wait(10)
        target.shutdown(socket.SHUT_WR)


def accept():
    while True:
        client, server = listener.accept()[0], socket.create_connection(('127.0.0.1', port))
        for arguments in (client, server, False), (server, client, True):
            threading.Thread(target=relay, args=arguments, daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
db = connect('shop', token('shop', 'write'))
db.execute('CREATE TABLE t(a)')
db.execute('BEGIN'), db.execute("INSERT INTO t VALUES ('the last row')")
trust(keygen('second'))
assert has_closed.wait(30), 'the server did not close the connection'
try:
    db.execute('COMMIT')
    raise AssertionError('the token still works')
except sqlite3.Error as error:
    code, words = error.sqlite_errorname, db.execute('PRAGMA pagefold_error').fetchone()[0]
rows = in_new_process('shop', token('shop', 'read', key='second'), 'SELECT count(*) FROM t')
assert rows == 'ok [(0,)]', rows
verdict(code != 'SQLITE_AUTH', 'nothing was saved, and COMMIT gave %s (%s)' % (code, words))
