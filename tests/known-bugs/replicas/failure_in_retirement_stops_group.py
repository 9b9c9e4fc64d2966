#!/usr/bin/python3
"""One machine fails while `cluster retire` replaces another's vote, and the group takes no commit until that machine is back. The
retired machine, its successor and the third voter are all up.

Promise: any one machine can be lost. docs/repairs.md names this exception.

Cause: the old voter stops before its successor joins (journal/retiring.md), so for a while there are two. A wrapper
makes the successor's etcd take 10 s to start, as a large store would take time to copy.

Control: the machine fails after the retirement.
"""

import os
import shutil

from rig.script import BIN, CONTROL, TMP, verdict
from rig.site import Site, need, put, spawn, sql, within

site = Site([dict(groups=[0], rack=f"r{n}") for n in range(3)] + [dict(rack="r0"), dict(rack="r2", server=True)], packs=True)
os.mkdir(TMP + "/bin")
with open(TMP + "/bin/etcd", "w") as wrapper:
    wrapper.write(f'#!/bin/sh\ncase "$*" in *m3-etcd0*) touch {TMP}/joins; sleep 10;; esac\nexec {shutil.which("etcd")} "$@"\n')
os.chmod(TMP + "/bin/etcd", 0o755)
site.power_on(PATH=TMP + "/bin:" + os.environ["PATH"])
site.until_well()
put("shop", "first")
words = ["cluster", "retire", "m0", "--successor", "m3", "--config", TMP + "/cluster.toml"]
retire = spawn([BIN + "/pagefold", *words], TMP + "/retire.log")
need(90, lambda: os.path.exists(TMP + "/joins"), "the successor to start")
if CONTROL:
    assert retire.wait(120) == 0
site.power_off(1)
works = within(45, lambda: sql("shop", "INSERT INTO t VALUES ('second')", limit=10))
verdict(not works, "the group takes commits" if works else f"the group is down: {site.troubles(2)}")
