#!/usr/bin/python3
"""`recover --from` a backup needs the operator's word while its cluster is running or paused, since both would take commits.

It must not ask in a drill, for a repair, or once that cluster is dead. Control: it is dead from the start.
"""

import signal

from rig.by_url import must, names, say, serve, write
from rig.network import own_network
from rig.processes import kill, sh
from rig.regions import BACKUP, restored
from rig.script import CONTROL, need, verdict

# A cluster on loopback alone is taken for a drill's.
own_network()
sh("ip address add 10.9.0.1/32 dev lo")
old, new, agreed = (serve(name, f"10.9.0.1:{7500 + n}", "--insecure") for n, name in enumerate(["old", "new", "agreed"]))
for name in "shop", "wiki":
    write(old.url, name, "CREATE TABLE t(x)")
must(old.url, "backup", "--to", BACKUP)
need(restored()[0].returncode == 0, "a drill is refused")
must(old.url, "drop", "wiki", "--forever", "--yes")
must(old.url, "recover", "--from", BACKUP, "--verify")

for signal_number in () if CONTROL else (signal.SIGSTOP, signal.SIGCONT):
    old.send_signal(signal_number)
    done = say(new.url, "recover", "--from", BACKUP, "--yes")
    if "--accept-two-histories" not in done.stderr or names(new.url):
        verdict(True, "it has asked for no word beside a running cluster")
must(agreed.url, "recover", "--from", BACKUP, "--accept-two-histories")
kill(old)
must(new.url, "recover", "--from", BACKUP)
verdict("shop" not in names(new.url), "the dead cluster's database is not recovered")
