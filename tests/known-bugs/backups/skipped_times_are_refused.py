#!/usr/bin/python3
"""Times that the date skips within one boot, while no server runs, are refused, though nothing was committed in them.

Cause: the steady clock shows no outage that long, so the jump counts as a step of a wrong clock. It needs etcd.
"""

import os
import subprocess
import time

from rig.backups import add_rows, ask, etcd, show
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.processes import children
from rig.processes import kill as stop
from rig.programs import free_port
from rig.script import BIN, TMP, give_up, verdict

library, set_offset = wrong_clock()
group, port = etcd('etcd'), free_port()
addresses = [f'127.0.0.{n + 1}:{port}' for n in range(3)]


def start(n):
    words = ['serve', '--data', f'{TMP}/s{n}', '--listen', addresses[n], '--etcd', group.url, '--packs', TMP + '/packs']
    env = dict(os.environ, LD_PRELOAD=library)
    p = subprocess.Popen([BIN + '/pagefold', *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env)
    children.append(p)
    p.stdout.readline() or give_up('a server did not start')
    return p


# An hour ago.
set_offset(-3600)
servers = [start(n) for n in range(3)]
os.environ['PAGEFOLD_URL'] = 'pagefold://' + ','.join(addresses)
add_rows('shop', 1)
for p in servers:
    stop(p)
start(0)
set_offset(0)
time.sleep(2)
add_rows('shop', 1)
show('log', 'shop', '-n', 2)
present = ask('shop', extra='&at=' + moment())
in_outage = ask('shop', extra=time.strftime('&at=%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() - 1800)))
verdict((present, in_outage) != (2, 1), f'at= the present gives {present}, and half an hour ago {in_outage}')
