#!/usr/bin/python3
"""One tenant's long rehearsal does not fail the daily purge of another that was forked from the same template.

Control: there is no rehearsal.
"""

from rig.by_url import must, names, say, spawn, write
from rig.connections import SERIES
from rig.script import CONTROL, TMP, need, verdict, wait_for
from rig.tenants import become, guarded, put

url = guarded().url
write(url, "template", "CREATE TABLE t(x)")
for name in "acme/shop", "bolt/shop":
    must(url, "fork", "template", name)
    write(url, name, "INSERT INTO t VALUES (1)")
put("steps/1_slow.sql", "CREATE TABLE sums AS " + SERIES % 2_000_000_000 + "SELECT sum(i) FROM q;")
if not CONTROL:
    become("acme/*", "admin")
    rehearsal = spawn(url, "migrate", "acme/shop", TMP + "/steps", "--dry-run", "--no-limits")
    need(wait_for(lambda: len(names(url)) > 1), rehearsal.said())
become("bolt/*", "admin")
purge = say(url, "gc", "bolt/shop", "--purge", "--daily")
verdict(purge.returncode != 0, f"the other tenant's purge said: {purge.stdout + purge.stderr}")
