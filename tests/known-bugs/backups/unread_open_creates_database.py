#!/usr/bin/python3
"""A server is paused just before an open reaches it, and another creates that database. It is then dropped. The server wakes, reads the request, and creates an empty one.

A relay in front of each server pauses the first that is sent the name. It needs etcd."""
import signal, socket, threading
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
sought.append(b'shop')
add_rows('shop', 3)
paused or give_up('no server was paused')
must('drop', 'shop')
paused[0].send_signal(signal.SIGCONT)
time.sleep(3)
is_there = 'shop' in must('list')
verdict(is_there, 'the last thing asked for was a drop, which succeeded, and there is %s shop' % ('a new' if is_there else 'no'))
