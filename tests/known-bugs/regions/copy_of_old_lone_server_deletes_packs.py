#!/usr/bin/python3
"""A lone server of 5645dc8 (PREVIOUS) is stopped, and this release is tried on a copy of its --data at another path, with the
same --packs. The copy deletes the original's packs. known-issues.md excepts only stores on which "no server of protocol version
5 has run"; 5645dc8 is version 5. Control: the original is of this release. Cause: 5645dc8 noted no names of its folder, and no
record counts as "not moved", though `folder` differs."""

import os
import shutil
import time

import lib
from lib import CONTROL, TMP, kill_tree, must, previous, say, serve, stop, using, verdict, write

os.mkdir(TMP + "/packs")
packs = ("127.0.0.1:0", "--packs", TMP + "/packs")
first = using(lib.BIN if CONTROL else previous())
with first:
    original = serve("original", *packs)
    write(original.url, "shop", "CREATE TABLE t AS SELECT randomblob(500000)")
    must(original.url, "gc", "shop")
stop(original)
shutil.copytree(TMP + "/original", TMP + "/copy")
copy = serve("copy", *packs)
time.sleep(10)
say(copy.url, "drop", "shop", "--forever", "--yes")
kill_tree(copy)
with first:
    verdict(
        say(serve("original", *packs).url, "verify", "shop").returncode != 0, "the copy has destroyed the original's database"
    )
