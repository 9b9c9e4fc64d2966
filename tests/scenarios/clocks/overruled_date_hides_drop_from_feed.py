#!/usr/bin/python3
"""One machine of four has its date two days behind, and the others overrule it. A database that it owns is dropped. The change
feed then never prints `dropped`, and says that the database "was not dropped; check PAGEFOLD_URL, or recover it".

Promise: auditing.md (`dropped`), and promise 4 (a clock that is over a minute off is overruled). Cause:
server/src/admin/actions.rs dates the cluster's log by the machine's own clock, and `print_drop` in changes/tail.rs reads it only
from the last commit's true time. Control: the date is left alone.
"""

from time import sleep

from rig.connections import connect
from rig.machines import Cluster, pf
from rig.script import CONTROL, give_up, verdict

C = Cluster()
connect("shop", timeout=5).execute("CREATE TABLE t(a)")
sleep(25)  # the machines compare their clocks
owner = C.owner("shop")
owner.shift(0 if CONTROL else -2 * 86400)
sleep(5)
FEED = ["changes", "shop", "--from", 0, "--cursor", "cursor", "--json"]
if pf(*FEED).returncode != 0:
    give_up("no feed")
dropped = pf("drop", "shop", "--yes", PAGEFOLD_URL="pagefolds://" + owner.address)
if dropped.returncode != 0:
    give_up(dropped.stderr)
done = pf(*FEED)
print("the last hour of the cluster's log:", pf("log", "--cluster", "--since", "-1h").stdout)
verdict('"dropped":true' not in done.stdout, f"the feed says {done.stdout + done.stderr!r}")
