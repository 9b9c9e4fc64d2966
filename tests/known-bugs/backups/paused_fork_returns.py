#!/usr/bin/python3
"""A server is paused in the middle of a `fork`, which another completes. The fork is dropped for good. The server wakes, and makes it again.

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
    for p in servers:
        p.log.read()
    fork = subprocess.Popen([BIN + '/pagefold', 'fork', 'shop', 'copy'], stdout=subprocess.DEVNULL)
    children.append(fork)
    asked = None
    while not asked and fork.poll() is None:
        asked = next((p for p in servers if 'verb="fork"' in p.log.read()), None)
    if not asked:
        must('drop', 'copy'); continue
    time.sleep(attempt * 0.002)
    asked.send_signal(signal.SIGSTOP)
    paused += 1
    fork.wait(100) == 0 or give_up('fork failed')
    must('drop', 'copy', '--forever', '--yes')
    asked.send_signal(signal.SIGKILL if os.environ.get('CONTROL') else signal.SIGCONT)
    time.sleep(2)
    if 'copy' in must('list'):
        show('log', '--cluster', '-n', 3)
        show('list')
        verdict(True, 'the last thing asked for was a drop, which succeeded, but copy is back and gives: %s' % ask('copy'))
    if os.environ.get('CONTROL'):
        break
paused or give_up('no server was paused in time')
verdict(False, 'copy stayed dropped in %d tries' % paused)
