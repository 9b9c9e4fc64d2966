#!/usr/bin/python3
"""An etcd member whose folder is damaged while etcd is upgraded crashes for ever, though it would work on a new folder.

Promise 7: "A damaged disk counts as an old or empty one". A wrapper round etcd crashes if the folder has a certain file, as for
damage that only etcd notices, and gives the next patch release as its version.

Cause: a program may refuse what another release has written, so its crashes prove nothing until it has once worked on that
folder (`check_surroundings`, cluster/src/control.rs).

Control: the version stays.
"""

import os
import shutil
import sys

from rig.script import TMP, verdict
from rig.site import VOTER, Site, need, sql, within

site = Site([dict(VOTER, rack=f"r{n}") for n in range(3)] + [dict(rack="r0", server=True)], packs=True)
site.power_on()
site.until_well()
need(60, lambda: sql("shop", "CREATE TABLE IF NOT EXISTS t(a)"), "a commit")
site.stop(0)
folder, etcd = site.path(0, "m0-etcd0"), shutil.which("etcd")
open(folder + "/member/damage", "w").close()
os.mkdir(TMP + "/bin")
with open(TMP + "/bin/etcd", "w") as wrapper:
    wrapper.write(f'#!/bin/sh\ncase "$* " in *"{folder} "*) [ -e {folder}/member/damage ] && exit 2;; esac\n')
    if "control" not in sys.argv[2:]:
        wrapper.write(f'[ "$1" = --version ] && {{ {etcd} --version | sed "1s/[0-9]*$/99/"; exit; }}\n')
    wrapper.write(f'exec {etcd} "$@"\n')
os.chmod(TMP + "/bin/etcd", 0o755)
site.power_on(0, PATH=TMP + "/bin:" + os.environ["PATH"])
need(30, lambda: "m0-etcd0" in site.troubles(1), "the member to be missed")
is_well = within(120, lambda: not site.troubles(1), 5)
verdict(not is_well, "the member has been replaced" if is_well else f"after 2 minutes: {site.troubles(1)}")
