#!/usr/bin/python3
"""Of callers who `PUT` one new name, at once or in turn, exactly one is told that it has made it, and gets what it asked for.

`create` once looked whether the name was free and then opened it. `create --from` filled any empty database.
"""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

from rig.gateway import Refused, Stream, gateway
from rig.programs import pf, serve
from rig.script import succeeded, verdict

serve()
port = gateway().port
for template, ids in ("a", "loose"), ("b", "ordered"):
    Stream(port, template).once(f"CREATE TABLE {template}(x)")
    succeeded(pf("set", template, "ids", ids))
# Each body, with the tables and the ids that it gives.
KINDS = [(None, [], "exact"), ({"from": "a"}, [("a",)], "loose"), ({"from": "b"}, [("b",)], "ordered")]
KINDS += [({"fork": "a"}, [("a",)], "loose")]


def put(name, kind):
    try:
        return Stream(port, name).http("PUT", body=kind[0]) is not None
    except Refused:
        return False


for number, (pair, at_once) in enumerate(itertools.product(itertools.product(KINDS, KINDS), [1, 2, 2, 2])):
    name = f"tenant{number}"
    with ThreadPoolExecutor(at_once) as pool:
        winners = list(itertools.compress(pair, pool.map(put, [name] * 2, pair)))
    if len(winners) != 1:
        verdict(True, f"of {[it[0] for it in pair]}, {at_once} at a time, {len(winners)} were told that they had made it")
    found = Stream(port, name).once("SELECT name FROM sqlite_schema"), json.loads(succeeded(pf("info", name, "--json")))["ids"]
    if found != winners[0][1:]:
        verdict(True, f"of {[it[0] for it in pair]}, {winners[0][0]} has made {found}")
verdict(False, "each name went to one caller")
