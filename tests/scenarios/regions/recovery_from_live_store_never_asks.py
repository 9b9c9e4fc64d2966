#!/usr/bin/python3
"""`recover --from` copies the pack store of a cluster that is running, or paused, and asks for no word. Both then take commits.

It must not ask for that cluster's backup, for a repair, or once that cluster is dead. Control: it is dead from the start.
"""

import shutil
import signal

from rig.by_url import must, names, say, serve, write
from rig.processes import kill
from rig.regions import BACKUP, restored
from rig.script import CONTROL, TMP, need, verdict

PACKS = TMP + "/packs"
old, new = serve("old", "127.0.0.1:0", "--packs", PACKS), serve("new")
for name in "shop", "wiki":
    write(old.url, name, "CREATE TABLE t AS SELECT randomblob(100000)")
must(old.url, "backup", "--to", BACKUP)
need(restored()[0].returncode == 0, "a drill is refused")
shutil.copytree(PACKS, TMP + "/copy")
must(old.url, "drop", "wiki", "--forever", "--yes")
must(old.url, "recover", "--from", TMP + "/copy", "--verify")

for signal_number in () if CONTROL else (signal.SIGSTOP, signal.SIGCONT):
    old.send_signal(signal_number)
    done = say(new.url, "recover", "--from", PACKS, "--yes")
    if "--accept-two-histories" not in done.stderr or names(new.url):
        verdict(True, "it has asked for no word beside a running cluster")
must(serve("agreed").url, "recover", "--from", PACKS, "--accept-two-histories")
kill(old)
must(new.url, "recover", "--from", PACKS)
verdict("shop" not in names(new.url), "the dead cluster's database is not recovered")
