#!/usr/bin/python3
"""After a move has failed for lack of room, `gc` and `gc --purge` of that database fail with "the disk is full", though none is.

Four databases are moved at once to a cell that has room for two. The others' commands say "too little room", as if nothing had
been done. But their moves stay in force, also on later owners, until somebody moves them back.

Cause: `move_to_cell` (history/src/cells.rs) sets `gathers` and does not clear it when it fails. `rewrite` (rewrite.rs) then
picks the layer that does not fit each time, and `find_room` turns away only from a cell that is nearly full.

Control: the moves come one after another, so the last two are refused before they begin.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig.etcd import etcd_at as etcd
from rig.processes import sh
from rig.programs import serve_at as serve
from rig.script import CONTROL, TMP, verdict
from rig.site import mounts, must, pf, say, sql

for cell, size in enumerate(["1G", "260M"]):
    os.mkdir(f"{TMP}/cell{cell}")
    sh(f"mount -t tmpfs -o size={size} cell {TMP}/cell{cell}")
    mounts.append(f"{TMP}/cell{cell}")
serve(7433, "--etcd", etcd(2379)[1], "--etcd", etcd(2389)[1], "--packs", f"{TMP}/cell0\n{TMP}/cell1")
names = [f"shop{number}" for number in range(4)]
for name in names:
    must("create", name)
    must("move", name, "--cell", 0)
    rows = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 80) SELECT randomblob(1000000) FROM n"
    if not sql(name, "CREATE TABLE t(v)", "INSERT INTO t " + rows, limit=90):
        raise Exception(sql.error)
    must("gc", name)


def each(threads, command, *more):
    with ThreadPoolExecutor(threads) as pool:
        return [it.stderr.strip() for it in pool.map(lambda name: pf(command, name, *more, limit=90), names) if it.returncode]


# It takes moves that have all been accepted before the first has copied much, which is so in about every other round.
for _ in range(8):
    if not each(1 if CONTROL else 4, "move", "--cell", 1):
        raise Exception("every move succeeded")
    errors = each(4, "gc", "--purge")
    say(len(errors), "purges failed")
    if errors:
        break
    each(1, "move", "--cell", 0)
verdict(bool(errors), f"purges after the refused moves say {errors[:1]}")
