#!/usr/bin/python3
"""`gc --purge` says that the follower was purged too, but the erased row is still there, and `undrop` brings it back.

`follow` is down while a row is deleted, the window is shortened and the history is collected, as erasure.md says. That purge
fails for the follower. Once `follow` is back it copies the database afresh, and the purge is run again and succeeds.

Cause: the old copy is set aside as a dropped database, for its old window of 30 days (recovery/src/region/arrange.rs, `seed`).
It shares no pack with the new one, so it is no relative, and the purge neither reaches nor counts it (cli/src/commands/gc.rs,
`purge_follower`).

Control: `follow` runs throughout.
"""

import json
import time

from rig.by_url import elsewhere, follow, must, pf, say, serve, write
from rig.processes import kill_tree
from rig.script import CONTROL, give_up, verdict, wait_for


def version(server):
    done = pf(server.url, "info", "shop", "--json")
    return done.returncode == 0 and json.loads(done.stdout)["version"]


def catch_up():
    wait_for(lambda: version(west) == version(east)) or give_up("the follower does not catch up")


east, west = serve("east"), serve("west")
write(east.url, "shop", "CREATE TABLE people(name)")
must(east.url, "set", "shop", "secure_delete", "on")
write(east.url, "shop", "INSERT INTO people VALUES ('Ann'), ('to be erased')")
following = follow(east.url, west.url)
catch_up()
if not CONTROL:
    kill_tree(following)
write(east.url, "shop", "DELETE FROM people WHERE name = 'to be erased'", "INSERT INTO people VALUES ('Bob')")
must(east.url, "retention", "shop", "1s")
# The snapshots of the writers above have to lapse too.
time.sleep(35)
say(east.url, "gc", "shop", "--purge")
if not CONTROL:
    following = follow(east.url, west.url)
catch_up()
time.sleep(3)
done = say(east.url, "gc", "shop", "--purge")
if done.returncode or "dropped" in done.stdout:
    verdict(False, "the purge says that something is left")
say(west.url, "list", "--dropped")
must(west.url, "promote")
say(west.url, "undrop", "shop", "--replace")
people = elsewhere(west.url, "shop", "SELECT name FROM people")
verdict(["to be erased"] in people, f"after a purge that succeeded in both regions, the follower gives {people}")
