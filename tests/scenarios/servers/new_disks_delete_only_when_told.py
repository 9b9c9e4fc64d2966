#!/usr/bin/python3
"""Guards the other side of copy_made_after_stop_deletes_packs: a server on a new disk deletes for good if it has run beside an
earlier one, if the database is its own, or once the operator has said that the earlier servers are gone.
"""
import time

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect

url = etcd(7710)[1]


def start(port):
    return serve(port, '--etcd', url, '--packs', TMP + '/packs', data=f'{TMP}/data{port}')


def create(name):
    (db := connect(name)).execute('CREATE TABLE t(a)'), db.close()


def is_erased(name):
    return pf('drop', name, '--forever', '--yes').returncode == 0


first = start(7701)
for name in 'abcd':
    create(name)
second = start(7702)
time.sleep(2)
first.terminate(), first.wait()
seen = [is_erased('a')]
second.terminate(), second.wait()
start(7703)
create('own')
seen += [is_erased('own'), not is_erased('b'), pf('retention', 'b', '40d').returncode == 0]
told = pf('gc', 'c', '--purge', '--forget-stopped-servers')
need(told.returncode == 0, told.stderr)
seen += [is_erased('b'), TMP + '/packs' in told.stdout]
verdict(not all(seen), str(seen))
