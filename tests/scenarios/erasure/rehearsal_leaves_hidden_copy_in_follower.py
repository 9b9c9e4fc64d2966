#!/usr/bin/python3
"""`migrate --dry-run` leaves a copy of each tenant in the follower for 30 days, so a person who is erased by the manual outlasts
a purge that succeeds.

Promises D92, D187 and D88. A rehearsal forks each database as `NAME.pagefold-rehearsal`, and deletes that for good. `follow`
copies the fork while the step runs, and keeps it as dropped for the window that it had. The source lists nothing of it. A
guest is then erased with a shortened window. The purge succeeds, and says that the follower was purged too, with only a count
of relatives. After a promotion, `undrop` gives the row.

Cause: `rehearse` (crates/cli/src/commands/migrate/mod.rs) uses an ordinary database, which the census
(crates/recovery/src/region/census.rs) does not tell from others. `fork`'s `.pagefold-clearing` has the same flaw, but here
any step that takes a second is enough.

Control: there is no rehearsal.
"""

import json
import time

from rig.by_url import elsewhere, follow, must, pf, say, write
from rig.connections import SERIES
from rig.regions import caught_up, regions
from rig.script import CONTROL, TMP, need, verdict, wait_for
from rig.tenants import put

source, follower = (it.url for it in regions())
write(source, "shop", "CREATE TABLE guests(name)", "INSERT INTO guests VALUES ('Erika'), ('Max')")
following = follow(source, follower, "--json")
need(caught_up(following), following.said())
put("steps/1_totals.sql", "CREATE TABLE totals AS " + SERIES % 10_000_000 + "SELECT sum(i) FROM q;")
if not CONTROL:
    say(source, "migrate", "shop", TMP + "/steps", "--dry-run")

write(source, "shop", "DELETE FROM guests WHERE name = 'Erika'", "VACUUM")
must(source, "retention", "shop", "2s")
time.sleep(5)
need(caught_up(following), following.said())
if not wait_for(lambda: say(source, "gc", "shop", "--purge").returncode == 0, 5, 1):
    verdict(False, "the purge has failed")

must(follower, "promote")
found = []
for dropped in json.loads(must(follower, "list", "--dropped", "--json")):
    pf(follower, "undrop", dropped["name"], "--id", dropped["id"])
    if elsewhere(follower, dropped["name"], "SELECT name FROM guests WHERE name = 'Erika'") == [["Erika"]]:
        found.append(dropped["name"])
verdict(bool(found), f"after a purge that succeeded, the erased guest can be read in {found}")
