#!/usr/bin/python3
"""Two machines each keep their own tenant's file, under one pattern. `run` gives each the other's too, so a nightly job
that goes through the folder does every tenant's work once for each machine.

The control gives each machine a prefix of its own.
Cause: `missing_files` in cli/src/commands/run.rs notes every listed database that the pattern could give a file."""
from lib import *

serve()
JOB = """
    import glob, sqlite3
    for file in glob.glob('*.db'):
        sqlite3.connect(file, isolation_level=None).execute('INSERT INTO bills VALUES (1)')
"""


def bills(how, prefix):
    homes = {tenant: '%s/%s/machine-of-%s' % (TMP, how, tenant) for tenant in ('ann', 'bob')}
    for tenant, home in homes.items():
        local('%s/%s.db' % (home, tenant), 'CREATE TABLE bills(n)').close()
        must(pf('import', '--retire', tenant + '.db', prefix(tenant) + tenant, cwd=home))
    for tenant, home in homes.items():
        must(call(under_run('*.db=%s*' % prefix(tenant)) + python(JOB), cwd=home))
    return [connect(prefix(it) + it).execute('SELECT count(*) FROM bills').fetchone()[0] for it in homes]


need(bills('apart', lambda tenant: 'of-%s/' % tenant) == [1, 1], 'the control failed')
counts = bills('shared', lambda tenant: 'tenants/')
verdict(counts != [1, 1], "after one run of the job on each machine, the tenants have %s bills" % counts)
