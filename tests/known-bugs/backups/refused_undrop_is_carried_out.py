#!/usr/bin/python3
"""A server is paused just before an `undrop` reaches it, and another refuses that, since the name is taken. The database that has the name is dropped. The server wakes, and carries out the `undrop` that failed.

A relay in front of each server pauses the first that is sent the database's id. It needs etcd."""
import json, signal, socket, threading
from lib import *

group = etcd('etcd')
paused, sought = [], []


def carry(source, sink, server=None):
    try:
        while data := source.recv(1 << 16):
            if server and not paused and any(it in data for it in sought):
                paused.append(server)
                server.send_signal(signal.SIGSTOP)
                os.waitpid(server.pid, os.WUNTRACED)
            sink.sendall(data)
    except OSError:
        pass


def relay(listener, port, server):
    while True:
        near, far = listener.accept()[0], socket.create_connection(('127.0.0.1', port))
        for ends in (near, far, server), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


addresses = []
for n in range(2):
    port, listener = free_port(), socket.create_server(('127.0.0.1', 0))
    p = subprocess.Popen([BIN + '/pagefold', 'serve', '--data', TMP + '/s%d' % n, '--listen', '127.0.0.1:%d' % port, '--etcd', group.url, '--packs', TMP + '/packs'],
                         stdout=subprocess.PIPE, stderr=open(TMP + '/s%d.log' % n, 'w'))
    children.append(p)
    p.stdout.readline()
    threading.Thread(target=relay, args=(listener, port, p), daemon=True).start()
    addresses.append('127.0.0.1:%d' % listener.getsockname()[1])
os.environ['PAGEFOLD_URL'] = 'pagefold://' + ','.join(addresses)
add_rows('shop', 3)
number = int(json.loads(must('info', 'shop', '--json'))['id'], 16)
must('drop', 'shop')
add_rows('shop', 1)
sought.append(bytes(number >> shift & 127 | 128 for shift in range(0, 28, 7)))
if os.environ.get('CONTROL'):
    sought.clear()
'another database is named' in show('undrop', 'shop').stderr or give_up('the undrop was not refused')
paused or not sought or give_up('no server was paused')
must('drop', 'shop')
for p in paused:
    p.send_signal(signal.SIGCONT)
time.sleep(3)
rows = ask('shop')
verdict(rows == 3, 'the only undrop was refused, and the last thing asked for was a drop. A count of the rows gives: %s' % rows)
