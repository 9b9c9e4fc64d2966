#!/usr/bin/python3
"""Two servers start together on new disks at their old addresses, as on a copy of the commit store. Each takes the other for
the one that was there, so `drop --forever` deletes what may be the original's. Cause: a port that listens was the proof.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from rig.etcd import etcd_at as etcd
from rig.programs import pf
from rig.programs import serve_at as serve
from rig.script import TMP, need, verdict
from rig.stores import connect

url = etcd(7710)[1]


def start(generation):
    def one(port):
        return serve(port, '--etcd', url, '--packs', TMP + '/packs', data=f'{TMP}/data{port}-{generation}')

    with ThreadPoolExecutor() as pool:
        return list(pool.map(one, (7701, 7702)))


servers, erased = start(0), []
for generation in range(1, 5):
    name = f'shop{generation}'
    (db := connect(name)).execute('CREATE TABLE t(a)'), db.close()
    told = pf('gc', name, '--purge', '--forget-stopped-servers')
    need(told.returncode == 0, told.stderr)
    time.sleep(4)
    for server in servers:
        server.kill() if generation % 2 else server.terminate()
    for server in servers:
        server.wait()
    servers = start(generation)
    time.sleep(1)
    said = pf('drop', name, '--forever', '--yes')
    need(said.returncode == 0 or 'may be a copy' in said.stderr, said.stderr)
    erased.append(said.returncode == 0)
verdict(any(erased), f'whether each generation deleted: {erased}')
