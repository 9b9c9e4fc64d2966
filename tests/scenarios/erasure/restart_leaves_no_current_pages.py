#!/usr/bin/python3
"""A server's file of current pages ends with its process, and one that the previous release has left is deleted.

The file once had a name. So it outlasted a purge that its server had missed, and a step back to a release that did not know it.
"""

import subprocess

from rig.connections import SERIES
from rig.lone import elsewhere
from rig.processes import has_open, kill, stop
from rig.programs import free_port, pf, previous, serve_at, using
from rig.script import BIN, TMP, need, succeeded, verdict, wait_for

port = free_port()


def serve(bin):
    with using(bin):
        return serve_at(port, "--cache", "1MB", "--disk-cache", "1GB")


def run(*statements):
    need(isinstance(answer := elsewhere("shop", *statements), list), answer)


def plain_pages():
    """The packs and their copies are compressed, and the log of commits is no cache."""
    return subprocess.run(["grep", "-rls", "SECRET" + "x" * 500, TMP + "/data/cache"], capture_output=True).stdout.split()


def fill(server):
    def is_filled():
        run("SELECT sum((SELECT length(v) FROM t WHERE rowid = 1 + abs(random() + u.rowid * 0) % 3000)) FROM t u")
        return has_open(server, TMP + "/data/cache", b"SECRET" + b"x" * 500)

    need(wait_for(is_filled, 200), "the database got no file of its current pages")


server = serve(previous())
run("CREATE TABLE t(v)", SERIES % 3000 + "INSERT INTO t SELECT printf('SECRET%.*c', 2000, 'x') FROM q")
succeeded(pf("gc", "shop"))
fill(server)
stop(server)
need(plain_pages(), "the previous release has left no file")
server = serve(BIN)
if left := plain_pages():
    verdict(True, f"the server has started, and keeps {left}")
fill(server)
kill(server)
verdict(bool(plain_pages()), f"a server that was killed has left {plain_pages()}")
