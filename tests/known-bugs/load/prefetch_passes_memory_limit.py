#!/usr/bin/python3
"""One cold join with a read token makes a gateway take many times its tenant's share of `--memory`, and more than the whole.

Cause: only SQLite's allocator is counted (gateway/src/memory.rs). The scout keeps its own copy of each temporary table, of up
to 24 MB, with no limit on their sum (scout/src/temporary.rs).

Control: the query is one scan, with `IN` in place of the join, so that it gets no scout.
"""

from rig.callers import Caller, outcome
from rig.gateway import gateway, make_keys, token
from rig.programs import serve
from rig.script import CONTROL, verdict
from rig.usage import peak_memory

COLUMNS = range(50)
keys = make_keys()
serve(*keys)
Caller(gateway(*keys), "shop", token("shop")).script(
    """BEGIN; CREATE TABLE shops(id INTEGER PRIMARY KEY, country); INSERT INTO shops VALUES (1, 'fr'), (2, 'fr');
    CREATE TABLE orders(shop, {}, note); WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 100000)
    INSERT INTO orders SELECT 1 + i % 2, {}, hex(zeroblob(700)) FROM s; COMMIT""".format(
        ", ".join(f"c{it}" for it in COLUMNS), ", ".join("i * %s" % (1000003 + it) for it in COLUMNS)
    )
)
ours = gateway(*keys, "--memory", "512MiB", "--request-time", "80s")
query = "SELECT {} FROM orders ".format(", ".join(f"count(DISTINCT c{it})" for it in COLUMNS))
answer = outcome(
    Caller(ours, "shop", token("shop", "read")).once,
    query + ("WHERE shop IN (1, 2)" if CONTROL else "JOIN shops ON shops.id = shop WHERE country = 'fr'"),
)
verdict(
    peak_memory(ours) > 512,
    f"a tenant with a share of 128 MiB made the gateway take {peak_memory(ours)} MiB, for the answer {answer!s:.60}",
)
