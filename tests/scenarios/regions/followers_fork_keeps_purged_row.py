#!/usr/bin/python3
"""In a follower, also once it is promoted, a purge succeeds and leaves the row in the packs of a fork that never had it.

Promise: docs/history.md, a purge removes "each byte that no kept version has", and rows need deleting only "in each fork that
has them". The fork is of a version from before the row, and shares a pack with its parent that has later versions too.

Cause: `follow` copies that pack whole into the fork's own folder, and `adopt_as_mirror` (history/src/checkpoint/adopt.rs)
clears its lenders, so `relatives` (history/src/purge.rs) does not find it. A move sheds such versions, but `follow` does not.

Control: the fork is purged by name too.
"""

import os
import pathlib
import time

from rig.by_url import follow, must, say, serve, write
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

# Random bytes are stored as they are, so no block has to be decompressed.
SECRET = os.urandom(20_000)
PIECES = [SECRET[at : at + 32] for at in range(0, len(SECRET), 1000)]
INSERT = f"INSERT INTO t VALUES (x'{SECRET.hex()}')"


def traces(folder):
    files = [it for it in pathlib.Path(TMP, folder).rglob("*") if it.is_file()]
    return [str(it.relative_to(TMP)) for it in files if any(map(it.read_bytes().__contains__, PIECES))]


source, url = serve("source").url, serve("follower").url
write(source, "shop", "CREATE TABLE t(v)")
must(source, "set", "shop", "secure_delete", "on")
write(source, "shop", INSERT)
must(source, "gc", "shop")
must(source, "fork", "shop", "audit", "--version", 1)
following = follow(source, url)
if not wait_for(lambda: "Following 2" in following.said()):
    give_up(following.said())
must(url, "promote")
if not traces("follower/packs") or write(url, "audit", "SELECT count(*) FROM t") != [[0]]:
    give_up("the row is not where it should be")
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
purged = say(url, "gc", "shop", "--purge").returncode == 0
if CONTROL:
    must(url, "gc", "audit", "--purge")
left = traces("follower/packs")
verdict(purged and bool(left), f"after the purge, the row is in {left}")
