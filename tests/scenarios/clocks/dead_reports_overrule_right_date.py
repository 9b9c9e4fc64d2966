#!/usr/bin/python3
"""After a power cut, a machine boots with the date at which it stopped, and is then put right. Its server overrules the right date for up to a minute.

It refuses the present as the future, and dates its commits before the outage's end, for good. Nothing is deleted.
With CONTROL=1 the date is put right before the server starts. It needs etcd."""
import os, subprocess, time
from rig.backups import add_rows, add_rows_by, ask, etcd, show
from rig.clocks import now as moment, reboot, wrong_clock
from rig.processes import children, kill as stop
from rig.programs import free_port
from rig.script import BIN, TMP, give_up, verdict

library, set_offset = wrong_clock()
group, port = etcd('etcd'), free_port()
addresses = ['127.0.0.%d:%d' % (n + 1, port) for n in range(3)]


def start(n):
    words = ['serve', '--data', TMP + '/s%d' % n, '--listen', addresses[n], '--etcd', group.url, '--packs', TMP + '/packs']
    p = subprocess.Popen([BIN + '/pagefold', *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=dict(os.environ, LD_PRELOAD=library))
    children.append(p)
    p.stdout.readline() or give_up('a server did not start')
    return p


# An hour ago.
set_offset(-3600)
servers = [start(n) for n in range(3)]
os.environ['PAGEFOLD_URL'] = 'pagefold://' + ','.join(addresses)
add_rows_by(library, 'shop', 1)
for p in servers:
    stop(p)
reboot()
if os.environ.get('CONTROL'):
    set_offset(0)
start(0)
set_offset(0)
time.sleep(2)
add_rows('shop', 1)
show('log', 'shop', '-n', 2)
present = ask('shop', extra='&at=' + moment())
in_outage = ask('shop', extra=time.strftime('&at=%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() - 1800)))
verdict((present, in_outage) != (2, 1), 'the clock is right, and at= the present gives %s, and at= half an hour ago %s' % (present, in_outage))
