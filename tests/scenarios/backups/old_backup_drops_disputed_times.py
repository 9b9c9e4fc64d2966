#!/usr/bin/python3
"""A backup by the previous release's command must keep all that a manifest says, such as the times that are disputed.

The server's clock is 8 s ahead, and a writer's is right. Control: the backup is made by this release's command.
"""

import time

from rig.by_url import must, rows, serve, write
from rig.clocks import now, wrong_clock
from rig.programs import free_address, previous, using
from rig.script import BIN, CONTROL, TMP, need, verdict

library, set_ahead = wrong_clock()
set_ahead(8)
url = serve("server", free_address(), LD_PRELOAD=library).url
write(url, "shop", "CREATE TABLE t(x)"), must(url, "hold", "shop", "--until", "+10d"), time.sleep(9)
write(url, "shop", "INSERT INTO t VALUES ('booking')"), time.sleep(1)
moment = "&at=" + now()
time.sleep(9)
need(isinstance(rows(url, "shop", "SELECT * FROM t", moment), str), "the time is not disputed")
with using(BIN if CONTROL else previous()):
    must(url, "backup", "--to", TMP + "/backup")
new = serve("new").url
must(new, "recover", "--from", TMP + "/backup", "--accept-two-histories")
answer, hold = rows(new, "shop", "SELECT * FROM t", moment), must(new, "hold", "shop").strip()
verdict(answer == [] or "not held" in hold, f"a second after the booking, the recovered database gives {answer}. {hold}")
