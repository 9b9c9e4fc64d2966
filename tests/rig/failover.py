"""For scripts about several servers that share one etcd and one folder of packs."""

import base64
import os
import threading
import time

from . import etcd
from .by_url import connect, elsewhere, pf, serve
from .connections import start_python
from .network import drop_packets
from .programs import free_address, port_of
from .script import CONTROL, TMP, give_up, need, wait_for

_OTHER_WRITER = """
db = connect(sys.argv[1], '&writers=one', timeout=30)
db.execute('SELECT * FROM orders').fetchall(), print('ready', flush=True), input()
db.execute('BEGIN IMMEDIATE'), db.execute("INSERT INTO orders(who) VALUES ('other')"), db.execute('COMMIT')
"""


def start_etcd(count=1):
    """Starts the members of an etcd, and returns their client addresses, the leader's first."""
    members = {f"etcd{number}": etcd.free_urls() for number in range(count)}
    urls = [it.url for it in etcd.start_members(members, "--max-request-bytes=33554432", "--max-txn-ops=8192")]

    def leader_first():
        statuses = {url: etcd.ask(url + "/v3/maintenance/status", {}) for url in urls}
        leaders = [url for url, it in statuses.items() if it and it.get("leader") == it["header"]["member_id"]]
        return all(statuses.values()) and leaders and sorted(urls, key=lambda url: url not in leaders)

    return [url.removeprefix("http://") for url in wait_for(leader_first, 30, 0.1) or give_up("etcd did not start")]


def start_servers(members, count, prefix="server"):
    """Servers on one etcd and one folder of packs, and a URL that names them all."""
    stores = "--etcd", ",".join("http://" + it for it in members), "--packs", TMP + "/packs"
    servers = [serve(f"{prefix}-{number}", free_address(), *stores) for number in range(count)]
    return servers, "pagefold://" + ",".join(server.address for server in servers)


def move(url, name, server):
    for _ in range(20):
        done = pf(url, "move", name, server.address)
        if done.returncode == 0:
            return
        time.sleep(0.5)
    give_up(f"could not move {name}: {done.stderr}")


def manifests(member):
    """The revision of each database's manifest, as one member of etcd has it. This only reads."""
    first, end = (base64.b64encode(key).decode() for key in (b"db/", b"db0"))
    found = etcd.ask(f"http://{member}/v3/kv/range", dict(key=first, range_end=end, keys_only=True, serializable=True))["kvs"]
    return {it["key"]: it["mod_revision"] for it in found if base64.b64decode(it["key"]).endswith(b"/manifest")}


def commit_beside_failover(members, name, extra, hold, commit):
    """`hold` takes a reservation, and 16 other writers wait. Packets to the client port of etcd's leader are then dropped. 2 s
    later `commit` runs. The owner is killed once it has changed the manifest, or in the control half a second after `commit`
    began, and the outage then ends. Returns what `commit` gave, and the table."""
    servers, url = start_servers(members, 2, name)
    elsewhere(url, name, "CREATE TABLE orders(id INTEGER PRIMARY KEY, who)")
    time.sleep(3)
    move(url, name, servers[0])
    pf(url, "move", name, "--auto")
    need(elsewhere(url, name, "CREATE TABLE more(what)") == [], "could not write")
    others = [start_python(_OTHER_WRITER, name, env=dict(os.environ, PAGEFOLD_URL=url)) for _ in range(16)]
    for other in others:
        other.stdout.readline()
    db = connect(url, name, extra, timeout=30)
    held = hold(db)
    for other in others:
        print(file=other.stdin, flush=True)
    time.sleep(1.2)
    before = manifests(members[1])
    drop_packets(f"tcp dport {port_of(members[0])}")
    time.sleep(2)

    def kill():
        while time.monotonic() < began + (0.5 if CONTROL else 4) and (CONTROL or manifests(members[1]) == before):
            time.sleep(0.02)
        servers[0].kill()
        drop_packets()
        print(f"{name}: the owner was killed {time.monotonic() - began:.1f} s into the commit")

    began, killer = time.monotonic(), threading.Thread(target=kill)
    killer.start()
    outcome = commit(db, held)
    print(f"{name}: the commit ended after {time.monotonic() - began:.1f} s")
    killer.join()
    for other in others:
        other.wait()
    rows = elsewhere(url, name, "SELECT id, who FROM orders")
    servers[1].kill()
    return outcome, rows
