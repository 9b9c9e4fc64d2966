#!/usr/bin/python3
"""A server is paused in the middle of an `undrop`, which another completes. The database is dropped again. The server wakes, and undoes that drop.

With CONTROL=1 the paused server is killed instead of woken. It needs etcd."""
import signal
from lib import *

group = etcd('etcd')
servers = []
for n in range(2):
    port = free_port()
    p = subprocess.Popen([BIN + '/pagefold', 'serve', '--data', TMP + '/s%d' % n, '--listen', '127.0.0.1:%d' % port, '--etcd', group.url, '--packs', TMP + '/packs'],
                         stdout=subprocess.PIPE, stderr=open(TMP + '/s%d.log' % n, 'w'))
    children.append(p)
    p.stdout.readline()
    p.address, p.log = '127.0.0.1:%d' % port, open(TMP + '/s%d.log' % n)
    servers.append(p)
os.environ['PAGEFOLD_URL'] = 'pagefold://' + ','.join(p.address for p in servers)
add_rows('shop', 3)
paused = 0
for attempt in range(8):
    must('drop', 'shop')
    for p in servers:
        p.log.read()
    undrop = subprocess.Popen([BIN + '/pagefold', 'undrop', 'shop'], stdout=subprocess.DEVNULL)
    children.append(undrop)
    asked = None
    while not asked and undrop.poll() is None:
        asked = next((p for p in servers if 'verb="undrop"' in p.log.read()), None)
    if not asked:
        continue
    time.sleep(attempt % 4 * 0.001)
    asked.send_signal(signal.SIGSTOP)
    paused += 1
    undrop.wait(100) == 0 or give_up('the undrop failed')
    must('drop', 'shop')
    asked.send_signal(signal.SIGKILL if os.environ.get('CONTROL') else signal.SIGCONT)
    time.sleep(2)
    if 'shop' in must('list'):
        show('log', '--cluster', '-n', 3)
        show('list')
        verdict(True, 'the last thing asked for was a drop, which succeeded, but shop is back and gives: %s' % ask('shop'))
    if os.environ.get('CONTROL'):
        break
    must('undrop', 'shop')
paused or give_up('no server was paused in time')
verdict(False, 'shop stayed dropped in %d tries' % paused)
