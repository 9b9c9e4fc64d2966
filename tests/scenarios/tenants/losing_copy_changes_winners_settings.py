#!/usr/bin/python3
"""A `create --from` that stalls and loses its lock changes no setting of a copy that another has made of another template.

Control: the stall ends before the second command begins.
"""

import json

from rig.by_url import must, pf, serve, spawn, write
from rig.script import CONTROL, need, verdict, wait_for
from rig.stalls import Stall

server = serve("server")
url = server.url

def settings(name):
    info = json.loads(must(url, "info", name, "--json"))
    return {it: info[it] for it in ("ids", "secure_delete", "idle_lock", "retention")}


for template in "paid", "trial":
    write(url, template, f"CREATE TABLE {template}(id INTEGER PRIMARY KEY)")
must(url, "set", "trial", "ids", "loose")
must(url, "retention", "trial", "5s")
for passed in range(8, 60):
    name, stall = f"tenant{passed}", Stall(server.port, passed)
    first = spawn(stall.url, "create", name, "--from", "trial")
    need(wait_for(lambda: stall.held.is_set() or first.poll() is not None, 30, 0.05), first.said())  # noqa: B023
    if CONTROL:
        stall.go.set()
        first.wait(60)
    second = pf(url, "create", name, "--from", "paid")
    stall.go.set()
    first.wait(90)
    if second.returncode == 0 and settings(name) != settings("paid"):
        verdict(True, f"a copy of {settings('paid')} has {settings(name)}, after another command said: {first.said()}")
    if not stall.held.is_set():
        break
verdict(False, "each copy has its own template's settings")
