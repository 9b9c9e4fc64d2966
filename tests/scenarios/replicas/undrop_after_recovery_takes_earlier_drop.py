#!/usr/bin/python3
"""After `recover`, `undrop` brings back the earlier of a name's two drops, if the clock was 30 s ahead at that one.

`shop` is dropped on a lone server whose clock is 30 s ahead. It is restarted with the right time, and another `shop` is made
and dropped. The commit store is then lost, and a new server recovers from the pack store. `undrop shop` succeeds, with the
first database's rows.

Breaks D45, and docs/recovery.md ("Of several drops of one name, `undrop` takes the last, whatever the clocks said").

Cause: the order of drops is kept only in the commit store (`Freed`, server/src/naming/catalog.rs:54). For a drop that has none,
`undrop` goes by the dates (cli/src/commands/undrop.rs:78), and asks for --id only until the wrong date has come.

Shown in 2 of 2 runs. Control: the clock is left alone. Needs cc.
"""

import time

from rig.clocks import serve_with_own_clock
from rig.programs import serve_at as serve
from rig.script import CONTROL, TMP, verdict
from rig.site import must, pf, put, rows, say

server, shift = serve_with_own_clock(7701, "--packs", TMP + "/packs", at_start=0 if CONTROL else 30)
put("shop", "earlier")
must("drop", "shop")
server.terminate(), server.wait()
server = serve(7701, "--packs", TMP + "/packs")
put("shop", "later")
must("drop", "shop")
time.sleep(3)
server.terminate(), server.wait()
serve(7701, "--packs", TMP + "/packs", data=TMP + "/new")
say(must("recover", "--yes"))
time.sleep(32)  # while a drop is dated in the future, `undrop` does ask for --id
done = pf("undrop", "shop")
found = rows("shop") if done.returncode == 0 else None
verdict(found == "earlier", f"`undrop shop` says {(done.stdout + done.stderr).strip()!r}, and the database has {found!r}")
