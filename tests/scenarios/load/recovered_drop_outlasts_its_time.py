#!/usr/bin/python3
"""With right dates, a dropped database that is recovered must go when its time is up, whatever outage its new cluster had before.

The new server has been down for 40 s. A drop that is made there at the same time shows when that is. Control: no outage.
"""

import time

from rig.by_url import must, names, serve, write
from rig.processes import stop
from rig.script import CONTROL, TMP, need, verdict, wait_for


def drop(url, name):
    write(url, name, "CREATE TABLE t(x)"), must(url, "retention", name, "8s"), must(url, "drop", name)


new = serve("new")
time.sleep(1), stop(new), time.sleep(0 if CONTROL else 40)
new, old = serve("new"), serve("old")
drop(old.url, "recovered"), must(old.url, "backup", "--to", TMP + "/backup"), stop(old)
must(new.url, "recover", "--from", TMP + "/backup", "--accept-two-histories"), drop(new.url, "local")
need(names(new.url, "--dropped") == ["local", "recovered"], "the machine is too slow")
need(wait_for(lambda: "local" not in names(new.url, "--dropped"), 25), "the local drop did not end")
wait_for(lambda: not names(new.url, "--dropped"), 15)
left = names(new.url, "--dropped")
verdict(left, f"15 s after a later drop with the same window of 8 s had ended, these were left: {left}")
