#!/usr/bin/python3
"""After a promotion, `undrop --replace` succeeds with a stale copy that nobody has dropped, and not with the dropped database.

A database is dropped by mistake, and the application makes the name again. Later the source loses its commit store and is
recovered, with no commit lost, so `follow` copies each database afresh. After a planned promotion, the operator undoes the one
drop there was.

Cause: a copy that is replaced is set aside as an ordinary drop, dated then (recovery/src/region/arrange.rs, `seed`, and
server/src/region/copies.rs, `set_aside`). It is thus the last drop of its name (cli/src/commands/undrop.rs, `choose`).

Control: the source does not lose its commit store.
"""

import shutil

from rig.by_url import elsewhere, follow, must, say, serve, write
from rig.processes import kill_tree
from rig.script import CONTROL, TMP, give_up, verdict, wait_for


def catch_up():
    wait_for(lambda: elsewhere(west.url, "shop", ALL) == elsewhere(east.url, "shop", ALL)) or give_up("it does not catch up")


ALL = "SELECT * FROM t"
east, west = serve("east", "127.0.0.1:0", "--packs", TMP + "/packs"), serve("west")
write(east.url, "shop", "CREATE TABLE t(x)", "INSERT INTO t VALUES ('the real one')")
must(east.url, "drop", "shop")
write(east.url, "shop", "CREATE TABLE t(x)", "INSERT INTO t VALUES ('made again')")
follow(east.url, west.url)
wait_for(lambda: "shop" in must(west.url, "list")) or give_up("there is no copy")
catch_up()
if not CONTROL:
    must(east.url, "gc", "shop")
    kill_tree(east)
    shutil.rmtree(TMP + "/east")
    east = serve("east", east.address, "--packs", TMP + "/packs")
    must(east.url, "recover", "--yes")
write(east.url, "shop", "INSERT INTO t VALUES ('later')")
catch_up()
must(west.url, "promote")
say(east.url, "list", "--dropped")
say(west.url, "list", "--dropped")
done = say(west.url, "undrop", "shop", "--replace")
found = elsewhere(west.url, "shop", ALL)
verdict(done.returncode == 0 and found != [["the real one"]], f"undrop exits with {done.returncode}, and shop has {found}")
