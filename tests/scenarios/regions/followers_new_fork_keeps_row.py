"""A purge in a promoted follower succeeds, and leaves the row in a live fork that never had it. Promise: erasure.md
("each byte that no kept version has"). Cause: `follow` gives the fork a copy of its parent's pack, and its owner has yet to shed
the later versions. To have it stay that new, it is copied as dropped, and its folder is read-only during a first purge,
which must fail. Control: that folder can be written.
"""

import json
import os
import pathlib
import subprocess
import sys
import time

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))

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
must(source, "drop", "audit")
following = follow(source, url)
if not wait_for(lambda: "shop" in must(url, "list") and "audit" in must(url, "list", "--dropped")):
    give_up(following.said())
must(url, "promote")
if not traces("follower/packs"):
    give_up("the row is not where it should be")
write(url, "shop", "DELETE FROM t")
must(url, "retention", "shop", "1s")
time.sleep(2)
folder = f"{TMP}/follower/packs/" + json.loads(must(url, "list", "--dropped", "--json"))[0]["id"]
CONTROL or subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], check=True)
must(url, "undrop", "audit")
os.environ["PAGEFOLD_TIMEOUT"] = "5"
left = say(url, "gc", "shop", "--purge").returncode == 0 and traces("follower/packs")
del os.environ["PAGEFOLD_TIMEOUT"]
CONTROL or subprocess.run(["umount", "--lazy", folder], check=True)
must(url, "gc", "shop", "--purge")
left = left or traces("follower/packs")
verdict(bool(left), f"after a purge that has succeeded, the row is in {left}")
