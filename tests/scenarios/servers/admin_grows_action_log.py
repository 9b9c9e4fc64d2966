#!/usr/bin/python3
"""A tenant's admin adds to the cluster's log of actions without limit, though its token has the tightest limits that there are.

Here it sets the same window again and again, until the log is several times what its one database's history may take.
Cause: each action is stored before it is looked at, is kept for good, and counts against no limit.
"""
import os
from rig.programs import pf, serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect

LIMIT, ACTIONS = 16 << 10, 500
open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
limits = '--max-databases', 1, '--max-database-size', '16KiB', '--max-history-size', '16KiB'
os.environ['PAGEFOLD_TOKEN'] = pf('token', '--key', TMP + '/key', '--database', 'ours/*', '--access', 'admin', *limits).stdout.strip()
serve(7433, '--token-keys', TMP + '/trusted')
connect('ours/shop').execute('CREATE TABLE t(v)')
accepted = sum(pf('retention', 'ours/shop', '30d').returncode == 0 for _ in range(ACTIONS))
log = pf('log', '--cluster')
need(accepted and log.returncode == 0, 'the admin could not act, or read the log: ' + log.stderr)
entries = log.stdout.count('ours/shop')
verdict(entries >= ACTIONS and len(log.stdout) > LIMIT, '%d actions were accepted, and the log has %d entries in %d bytes of text' % (accepted, entries, len(log.stdout)))
