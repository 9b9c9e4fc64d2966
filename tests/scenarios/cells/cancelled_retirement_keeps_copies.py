#!/usr/bin/python3
"""After `cluster retire-cell --cancel`, a database that is erased keeps the packs that had been copied to the other cell.

Cause: only a closed cell passes its deletes on (journal/layers-checked.md).
"""
import itertools
import json
import time
from pathlib import Path

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect

serve(7701, '--etcd', etcd(7710)[1], '--etcd', etcd(7720)[1], '--packs', f'{TMP}/0\n{TMP}/1')
for name in (f'shop{number}' for number in itertools.count()):
    connect(name).execute('CREATE TABLE t AS SELECT randomblob(2000000)')
    info = json.loads(pf('info', name, '--json').stdout)
    if info['group'] == 1:
        break
for words in (f'drop {name} --yes', 'cluster retire-cell 1 --into 0', 'cluster retire-cell 1 --cancel'):
    need(pf(*words.split()).returncode == 0, words)
time.sleep(11)
need(pf('drop', name, '--forever', '--yes').returncode == 0, 'it could not be erased')
left = list(Path(TMP).glob(f'[01]/{info["id"]}/*/*.pack'))
verdict(bool(left), f'{len(left)} of its packs are left')
