"""A holder whose relay falls silent goes on over its first link to the owner, and its lock lapses though it keeps asking for it.
Promise: transactions.md ("The server is paused: is kept"). Cause: an owner moved a lock only to a newer link, as a relay's is.
"""

import json
import os
import signal

from rig.by_url import connect, must, serve
from rig.connections import attempt, failed, stats
from rig.etcd import etcd
from rig.programs import server_log
from rig.script import TMP, need, verdict, wait_for

os.environ["PAGEFOLD_RELAYS"] = "1"
stores = "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
servers = [serve(name, "127.0.0.1:0", *stores) for name in ("one", "two")]
url = servers[0].url
must(url, "create", "shop")
holder = connect(url, "shop", "&writers=one", timeout=60)
holder.execute("CREATE TABLE t(who)")


def lock_through_relay():
    holder.in_transaction and holder.execute("ROLLBACK")
    before = stats(holder)["relayed"]
    holder.execute("BEGIN IMMEDIATE")
    holder.execute("INSERT INTO t VALUES ('holder')")
    return stats(holder)["relayed"] > before


def reclaims():
    return server_log().count("a writer has reclaimed its lock")


def keeps_lock():
    need(wait_for(lock_through_relay, 120), "the holder never used the relay")
    relay = next(it for it in servers if it.address not in json.loads(must(url, "info", "shop", "--json"))["owner"])
    before = reclaims()
    relay.send_signal(signal.SIGSTOP)
    has_moved = wait_for(lambda: reclaims() > before, 10)
    # It now passes on the claims that it has been sent.
    relay.send_signal(signal.SIGCONT)
    rival = connect(url, "shop", timeout=4)
    is_kept_out = failed(attempt(rival, "INSERT INTO t VALUES ('rival')"))
    return has_moved and is_kept_out and not failed(attempt(holder, "COMMIT"))


# A starved holder may lose its lock by right.
verdict(not any(keeps_lock() for _ in range(3)), "the lock did not follow its holder from a silent relay to the owner")
