#!/usr/bin/python3
"""A live holder loses the exclusive lock at once if a proxy closes its connection in good order. Another writer gets in, and the holder's COMMIT is busy.

docs/clients.md says that the holder "may think for as long as it likes". The control resets the connection instead, which the lock outlasts.

Cause: the owner keeps a reservation for 1.5 s after a reset, but takes an orderly close for the end of the process, since that is what a
death looks like, and waiters should not wait for the dead. It makes an exception if its advertised address shows a proxy, but here
the name stands for the proxy only among the clients, and for the server itself on its own machine.
"""
from lib import *
import ctypes, select, struct


def resolve_name_as(host):
    """For this process, and those that it starts from now on."""
    CLONE_NEWNS, hosts = 0x20000, TMP + '/' + host
    open(hosts, 'w').write('%s db.test\n' % host)
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, 'it has no right to mount')
    for words in ['--make-rprivate', '/'], ['--bind', hosts, '/etc/hosts']:
        subprocess.run(['mount', *words], check=True)


resolve_name_as('127.0.0.1')
serve(7702, '--advertise', 'db.test:7702')
resolve_name_as('127.0.0.2')
os.environ['PAGEFOLD_URL'] = 'pagefold://db.test:7702'
listener, links = socket.create_server(('127.0.0.2', 7702)), []
OTHER = """
import sqlite3, sys
c = sqlite3.connect(':memory:'); c.enable_load_extension(True); c.load_extension(sys.argv[1] + '/libpagefold')
c = sqlite3.connect('file:d?vfs=pagefold&writers=one', uri=True, isolation_level=None, timeout=30)
c.execute('SELECT * FROM job').fetchall(); print('ready', flush=True)
c.executescript('BEGIN IMMEDIATE; UPDATE job SET runs = runs + 1; COMMIT')"""


def relay(client, server, is_cut):
    try:
        while not is_cut.is_set():
            for one in select.select([client, server], [], [], 0.01)[0]:
                data = one.recv(65536)
                (server if one is client else client).sendall(data) if data else is_cut.set()
        for one in client, server:
            one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)) if resets else one.shutdown(socket.SHUT_WR)
    except OSError:
        pass
    time.sleep(0 if resets else 1)
    client.close(), server.close()


def accept():
    while True:
        client = listener.accept()[0]
        links.append(threading.Event())
        in_thread(relay, client, socket.create_connection(('127.0.0.1', 7702)), links[-1])


def commit_after_cut():
    holder.execute('BEGIN IMMEDIATE'), holder.execute('UPDATE job SET runs = runs + 1')
    own = list(links)
    other = subprocess.Popen([sys.executable, '-c', OTHER, BIN], stdout=subprocess.PIPE)
    children.append(other)
    need(other.stdout.readline(), 'the other writer did not start')
    time.sleep(0.5)
    for is_cut in own:
        is_cut.set()
    time.sleep(2)
    try:
        holder.execute('COMMIT')
        outcome = 'saved'
    except sqlite3.Error as error:
        outcome = '%s (%s)' % (error.sqlite_errorname, why(holder))
        holder.rollback()
    need(other.wait(40) == 0, 'the other writer failed')
    return outcome


resets = True
in_thread(accept)
holder = connect('d', '&writers=one')
holder.executescript('CREATE TABLE job(runs); INSERT INTO job VALUES (0)')
need(commit_after_cut() == 'saved', 'the control failed')
resets = False
outcome = commit_after_cut()
verdict(outcome != 'saved', "after an orderly close, the holder's COMMIT: " + outcome)
