#!/usr/bin/python3
"""Two hours pass by the date alone, as in an outage. A purge then succeeds, and
keeps a row that was deleted more than its window of one hour ago.
It must keep the row, since the date may be wrong, and must say so. A purge after a brief restart succeeds.
"""
import time

from rig.clocks import serve_with_own_clock
from rig.programs import pf
from rig.script import need, verdict
from rig.stores import connect

server, set_shift = serve_with_own_clock(7701)
for name, window in ('long', '1h'), ('brief', '2s'):
    db = connect(name)
    db.execute('CREATE TABLE t AS SELECT 1'), db.execute('DELETE FROM t'), db.close()
    need(pf('retention', name, window).returncode == 0, 'the window was not set')
server.terminate(), server.wait()
time.sleep(3)
server, set_shift = serve_with_own_clock(7701)
ordinary = [pf('gc', name, '--purge') for name in ('brief', 'long')]
set_shift(7200)
late = pf('gc', 'long', '--purge')
set_shift(0)
is_kept = connect('long', '&version=1').execute('SELECT count(*) FROM t').fetchone() == (1,)
is_right = is_kept and not any(it.returncode for it in ordinary) and late.returncode and 'purge again in' in late.stderr
verdict(not is_right, f'the purges said {[it.stderr or it.stdout for it in (*ordinary, late)]}')
