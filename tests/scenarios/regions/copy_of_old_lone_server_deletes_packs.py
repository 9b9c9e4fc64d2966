#!/usr/bin/python3
"""A lone server of 5645dc8 is stopped, and this release is tried on a copy of its --data at another path, with the
same --packs. The copy deletes the original's packs. known-issues.md excepts only stores on which "no server of protocol version
5 has run"; 5645dc8 is version 5. Control: the original is of this release. Cause: 5645dc8 noted no names of its folder, and no
record counts as "not moved", though `folder` differs."""

import os
import shutil
import time

from rig.by_url import must, say, serve, write
from rig.processes import kill_tree, stop
from rig.script import TMP, verdict
from rig.stored import stored

PACKS = ("127.0.0.1:0", "--packs", TMP + "/packs")


def fill():
    os.mkdir(TMP + "/packs")
    original = serve("original", *PACKS)
    write(original.url, "shop", "CREATE TABLE t AS SELECT zeroblob(500000)")
    must(original.url, "gc", "shop")
    stop(original)


stored(fill, "original", "packs")
shutil.copytree(TMP + "/original", TMP + "/copy")
copy = serve("copy", *PACKS)
time.sleep(10)
say(copy.url, "drop", "shop", "--forever", "--yes")
kill_tree(copy)
verdict(say(serve("original", *PACKS).url, "verify", "shop").returncode != 0, "the copy has destroyed the original's database")
