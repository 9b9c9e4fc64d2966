"""A purge in a promoted follower succeeds, and leaves the row in a dropped fork that never had it. Promise: erasure.md
("each byte that no kept version has"). Cause: `follow` gives the fork a copy of its parent's pack, so it is no relative, and it
has no owner that would shed the later versions. Control: the fork is not dropped.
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
CONTROL or must(source, "drop", "audit")
following = follow(source, url)
if not wait_for(lambda: "shop" in must(url, "list") and "audit" in must(url, "list", *([] if CONTROL else ["--dropped"]))):
    give_up(following.said())
must(url, "promote")
if not traces("follower/packs"):
    give_up("the row is not where it should be")
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
purged = say(url, "gc", "shop", "--purge").returncode == 0
left = traces("follower/packs")
verdict(not purged or bool(left), f"after the purge, the row is in {left}")
