"""For scripts about a source with its follower or its backup."""

import contextlib
import glob
import json
import os
import shutil
import tempfile
import time
from typing import Any

from .by_url import elsewhere, follow, names, say, serve, write
from .clocks import now
from .connections import in_new_process
from .network import Link
from .processes import kill_tree, thread_states
from .programs import free_address, port_of
from .script import TMP, give_up, wait_for

BACKUP = TMP + "/backup"


def regions(*databases):
    source, follower = serve("source", free_address()), serve("follower", free_address())
    for name in databases:
        make(source, name)
    return source, follower


def make(cluster, name, number=1):
    write(cluster.url, name, "CREATE TABLE IF NOT EXISTS t(a)", f"INSERT INTO t VALUES ({number})")


def state(cluster):
    """Each live database's sum, and the names of the dropped ones."""
    sums = {name: elsewhere(cluster.url, name, "SELECT sum(a) FROM t") for name in names(cluster.url)}
    return sums, names(cluster.url, "--dropped")


def lose(cluster, folder, part="commits"):
    kill_tree(cluster)
    shutil.rmtree(f"{TMP}/{folder}/{part}")
    return serve(folder, cluster.address)


def caught_up(following, seconds=40):
    """Waits until a `follow --json` has all up to now."""
    moment = now()

    def lines():
        return [json.loads(it) for it in following.said().splitlines() if it.startswith("{") and it.endswith("}")]

    return wait_for(lambda: any((it.get("through") or "") > moment and not it["copying"] for it in lines()), seconds)


def sync(source, follower, *more):
    """Runs `follow` until it has caught up."""
    following = follow(source.url, follower.url, "--json", *more)
    caught_up(following) or give_up("follow did not catch up: " + following.said()[-800:])
    time.sleep(1.5)
    survivors = _survivors_of(following)
    kill_tree(following)
    # Until then the source has not heard that it has ended, and a fault that came now would stop the source.
    has_ended = wait_for(lambda: all(set(thread_states(pid)) <= set("ZX") for pid in survivors), 40)
    has_ended or give_up("the process that says farewell for follow did not end")


def _survivors_of(following):
    """The process that will say farewell for a `follow`, whose input is a pipe that this has open."""
    pipes, found = set(), []
    for path in glob.glob(f"/proc/{following.pid}/fd/*"):
        with contextlib.suppress(OSError):
            pipes.add(os.readlink(path))
    for folder in glob.glob("/proc/[0-9]*"):
        with contextlib.suppress(OSError), open(folder + "/cmdline") as words:
            if "--survivor" in words.read() and os.readlink(folder + "/fd/0") in pipes:
                found.append(int(os.path.basename(folder)))
    return found


def link_to(cluster: Any, delay: float = 0) -> Link:
    """A way to a lone server that can be cut."""
    return Link(port_of(cluster.address), delay=delay)


def takes_writes(cluster: Any, timeout: str = "2s") -> bool:
    """Whether it acknowledges a commit to `shop`."""
    statements = "PRAGMA busy_timeout = 300", "INSERT INTO t VALUES (2)"
    return bool(in_new_process("shop", statements, 5, PAGEFOLD_URL=cluster.url, PAGEFOLD_TIMEOUT=timeout) == [])


def restored():
    """Recovers the backup into a new server. Gives the command's outcome, and the server."""
    fresh = serve(os.path.basename(tempfile.mktemp(dir=TMP)))
    return say(fresh.url, "recover", "--from", BACKUP), fresh
