"""The second etcd group is put back from a cold copy, and its server restarts. `recover` succeeds, but that server stores no
packs for good, and goes on asking for `recover`. Promise: recovery.md ("`recover` mends all that"). Cause: `confirm_move`
(server/src/provenance/marks.rs) runs only on the server that the command reaches. That one's claims stand, so it never stamps for
the other group. Control: the group is not put back.
"""

import json
import os
import shutil

from rig.by_url import must, pf, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.programs import free_address
from rig.script import CONTROL, TMP, give_up, verdict, wait_for


def make_in_second_group():
    for name in (f"shop{number}" for number in range(99)):
        write(url, name, "CREATE TABLE t(v)")
        if json.loads(must(url, "info", name, "--json"))["group"] == 1:
            return name
    return give_up("no name leads to that group")


def restart_second(meanwhile):
    stop(servers[1])
    stop(groups[1])
    meanwhile()
    groups[1] = etcd("etcd1", groups[1])
    servers[1] = serve("server1", servers[1].address, *STORES, "--home", 1)


def put_back():
    if not CONTROL:
        shutil.rmtree(TMP + "/etcd1")
        os.rename(TMP + "/copy", TMP + "/etcd1")


def is_well():
    """As `status` has it, but for the rows of cells, which say only how full the disk is."""
    nodes = json.loads(pf(url, "status", "--json").stdout or "[]")
    return nodes and all(node["healthy"] or node["name"].startswith("cell ") for node in nodes)


groups = [etcd("etcd0"), etcd("etcd1")]
STORES = "--etcd", groups[0].url, "--etcd", groups[1].url, "--packs", TMP + "/packs"
servers = [serve(f"server{home}", free_address(), *STORES, "--home", home) for home in (0, 1)]
url = servers[0].url
make_in_second_group()
restart_second(lambda: shutil.copytree(TMP + "/etcd1", TMP + "/copy"))
restart_second(put_back)
wait_for(lambda: servers[1].address in pf(url, "status").stdout) or give_up("the second server has not joined")
must(url, "recover")
must(url, "recover")
verdict(not wait_for(is_well, 20), "after two recoveries:\n" + pf(url, "status").stdout)
