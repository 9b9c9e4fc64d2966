#!/usr/bin/python3
"""A machine that never opened a tenant keeps its note after `pagefold drop`. A program that sets up only a missing file then finds no tables.

The control is a machine that is first started after the drop. Cause: `run` leaves a note for each database, and nothing removes one.
"""
from lib import *

serve()
SIGN_UP = 'test -e $0 || sqlite3 $0 "CREATE TABLE t(n)"; sqlite3 $0 "INSERT INTO t VALUES (1)"'


def run(machine, script, tenant):
    os.makedirs(TMP + '/' + machine, exist_ok=True)
    return call(under_run('*.db=t/*') + ['sh', '-c', script, tenant + '.db'], cwd=TMP + '/' + machine)


for tenant in 'ann', 'bob':
    must(run('first', SIGN_UP, tenant))
must(run('second', 'true', 'ann'))
for tenant in 'ann', 'bob':
    must(pf('drop', '--yes', 't/' + tenant))
must(run('control', SIGN_UP, 'bob'))
done = run('second', SIGN_UP, 'ann')
verdict(done.returncode != 0, 'signing up again said %r' % done.stderr.strip())
