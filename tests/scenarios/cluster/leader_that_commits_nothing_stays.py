#!/usr/bin/python3
"""The links from etcd's leader to the other two members lose large packets, as with a wrong MTU, and pass small ones. The group
then committed nothing, though those two reached each other.

Promise: a machine that is cut off costs a moment.

Cause: the leader's heartbeats go over other connections than its entries, so nobody calls an election. A supervisor's probes were
of whole links, and did not look at whether the group commits.

Control: those links lose all packets.
"""

import time

from rig.script import CONTROL, verdict
from rig.site import Site, app, put

site = Site([dict(groups=[0], rack=f"r{n}") for n in range(3)] + [dict(rack="r0", server=True)], packs=True)
site.power_on()
site.until_well()
put("shop", "first")
leader = next(n for n in range(3) if site.leads(n))
others = ",".join(site.hosts[n] for n in range(3) if n != leader)
site.on(
    leader,
    'nft add table ip f; nft add chain ip f o "{ type filter hook output priority 0; }"; '
    f'nft add rule ip f o ip daddr "{{ {others} }}" ip length gt {0 if CONTROL else 1400} drop',
)
began = time.monotonic()
done = app("connect('shop').execute('INSERT INTO t VALUES (randomblob(3000))')", 100)
took = time.monotonic() - began
outcome = done.stderr.strip().splitlines()[-1:] or "success"
verdict(done.returncode or took > 4, f"a commit ends after {took:.1f} s with {outcome}")
