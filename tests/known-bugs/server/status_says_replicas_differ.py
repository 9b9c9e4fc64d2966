#!/usr/bin/python3
"""Several first calls of `status` at once can fail on a sound cluster, saying that the commit store's replicas differ. It is a race, so this tries many new servers.

Each group is one etcd, so there are no replicas to differ.

Likely cause: `Checksummed::confirmed` (store/src/checksummed.rs) takes keys that change between two reads for a dispute, and gives up unless two more reads agree.
"""
from lib import *
from concurrent.futures import ThreadPoolExecutor

began, failed, port = time.time(), [], 7800
while not failed and time.time() < began + 40:
    port += 10
    groups = [etcd(port + 2), etcd(port + 4)]
    server = serve(port, '--etcd', groups[0][1], '--etcd', groups[1][1], '--packs', TMP + '/packs%d' % port, data=TMP + '/data%d' % port)
    time.sleep(1)
    with ThreadPoolExecutor(16) as pool:
        failed = [it for it in pool.map(lambda _: pf('status'), range(32)) if 'replicas differ' in it.stdout + it.stderr]
    for p in [server] + [p for p, _ in groups]:
        p.kill(), p.wait()
    for n in 2, 4:
        shutil.rmtree(TMP + '/etcd%d' % (port + n))
for done in failed[:1]:
    print(done.stdout + done.stderr)
verdict(failed, '%d of 32 calls of `status` said that replicas differ' % len(failed))
