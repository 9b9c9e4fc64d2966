#!/usr/bin/python3
"""An etcd member that hangs on its own folder, and would work on a new one, is started on that folder for ever.

Promise 7: "A damaged disk counts as an old or empty one". No damage is known that makes etcd hang and passes the supervisor's own
check, so a wrapper round etcd hangs if the folder has a certain file.

Cause: only a crash between two controls that pass proves damage (cluster/src/erasure.rs). A start that is slow may be a large
store's.

Control: the wrapper crashes instead.
"""

import os
import shutil
import sys

from rig.script import TMP, verdict
from rig.site import VOTER, Site, need, sql, within

site = Site([dict(VOTER, rack=f"r{n}") for n in range(3)] + [dict(rack="r0", server=True)], packs=True)
folder = site.path(0, "m0-etcd0")
damage, fault = folder + "/member/damage", "exit 2" if "control" in sys.argv[2:] else "exec sleep 3600"
os.mkdir(TMP + "/bin")
with open(TMP + "/bin/etcd", "w") as wrapper:
    wrapper.write(f'#!/bin/sh\ncase "$* " in *"{folder} "*) [ -e {damage} ] && {fault};; esac\n')
    wrapper.write(f'exec {shutil.which("etcd")} "$@"\n')
os.chmod(TMP + "/bin/etcd", 0o755)
os.environ["PATH"] = TMP + "/bin:" + os.environ["PATH"]
site.power_on()
site.until_well()
need(60, lambda: sql("shop", "CREATE TABLE IF NOT EXISTS t(a)"), "a commit")
site.stop(0)
open(damage, "w").close()
site.power_on(0)
need(30, lambda: "m0-etcd0" in site.troubles(1), "the member to be missed")
is_well = within(420, lambda: not site.troubles(1), 5)
verdict(not is_well, "the member has been replaced" if is_well else f"after 7 minutes: {site.troubles(1)}")
