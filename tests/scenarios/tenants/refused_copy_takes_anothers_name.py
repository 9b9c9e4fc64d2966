#!/usr/bin/python3
"""Of `create NAME` and `create NAME --from T` one succeeds, even if the copy is run again after it has lost the race.

Control: the plain `create` comes before the first copy begins.
"""

from rig.by_url import pf, serve, spawn, write
from rig.script import CONTROL, need, verdict, wait_for
from rig.stalls import Stall

server = serve("server")
url = server.url

write(url, "template", "CREATE TABLE t(x)")
for passed in range(1, 30):
    name, stall = f"tenant{passed}", Stall(server.port, passed)
    plain = pf(url, "create", name) if CONTROL else None
    copy = spawn(stall.url, "create", name, "--from", "template")
    need(wait_for(lambda: stall.held.is_set() or copy.poll() is not None, 30, 0.05), copy.said())  # noqa: B023
    plain = plain or pf(url, "create", name)
    stall.go.set()
    copy.wait(60)
    if plain.returncode != 0:
        break
    again = pf(url, "create", name, "--from", "template")
    if again.returncode == 0:
        verdict(True, f"three commands said: {[plain.stdout, copy.said(), again.stdout]}")
verdict(False, "one command made each name")
