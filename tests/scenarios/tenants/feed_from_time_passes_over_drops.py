#!/usr/bin/python3
"""`changes PATTERN --from TIME` passed over the drops and undrops since that time, so a copy mixed two tenants' rows.

Each name gets a random history before and after that time. A copy of that time, kept from the lines, must end as the cluster is,
and just the names that have been dropped since must have a `dropped` line.

Control: nothing is dropped after that time.
"""

import json
import random

from rig.by_url import must, names, rows, say, serve, write
from rig.clocks import now
from rig.script import CONTROL, verdict

url, chance, numbers = serve("server").url, random.Random(1), iter(range(1, 1000))
# w writes, and makes the database if need be. d drops it, and u undrops one.
histories = [("w", "w"), ("w", "wd"), ("w", "wdw"), ("w", "wduw"), ("wd", "uw"), ("wdw", "uw"), ("", "wd")]
histories += [("wd", ""), ("wd", "w")]
histories += [tuple("".join(chance.choices("wwdu", k=3)) for _ in range(2)) for _ in range(12)]
histories = {f"tenants/{n}": it for n, it in enumerate(histories)}


def act(name, steps):
    """Says whether it has dropped anything."""
    has_dropped = False
    for step in steps:
        if step == "w":
            write(url, name, "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY)", f"INSERT INTO t VALUES ({next(numbers)})")
        elif step == "d":
            has_dropped |= say(url, "drop", name).returncode == 0
        else:
            was_there = name in names(url)
            has_dropped |= say(url, "undrop", name, "--replace").returncode == 0 and was_there
    return has_dropped


def contents():
    return {name: {id for (id,) in rows(url, name, "SELECT id FROM t")} for name in names(url)}


for name, (before, _) in histories.items():
    act(name, before)
copy, moment = contents(), now()
dropped = {name for name, (_, after) in histories.items() if act(name, "w" if CONTROL else after)}

told = set()
for line in map(json.loads, must(url, "changes", "tenants/*", "--json", "--from", moment).splitlines()):
    name = line["database"]
    if line.get("dropped") or line.get("snapshot"):
        copy.pop(name, None)
    if line.get("dropped"):
        told.add(name)
    for change in line["changes"]:
        copy.setdefault(name, set()).add(change["after"]["id"])
true = contents()
wrong = {name: it for name, it in histories.items() if copy.get(name) != true.get(name) or (name in told) != (name in dropped)}
verdict(bool(wrong), f"of {len(histories)} histories, the feed is wrong for {wrong}")
