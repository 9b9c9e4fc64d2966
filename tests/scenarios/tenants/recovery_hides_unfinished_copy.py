#!/usr/bin/python3
"""After a recovery, the empty database that an unfinished `create --from` has left passes for a tenant: `create` can't be run
again, and `migrate` succeeds on it.

Promises D90 and D87, and "An unfinished copy fails too" of crates/cli/README.md. The tenant then has every step on record and
none of the template's rows. A confirmed `create --from` or `import` of the last minute before a loss of the commit store
comes back just as empty.

Cause: a recovery adds a version that changes nothing, and these take only version 0 for unwritten: `create_empty`
(crates/cli/src/commands/create.rs), `unfinished` (migrate/readiness.rs) and `apply` (sql/mod.rs). `import` looks at the size,
and is right.

Control: the server is only restarted.
"""

from rig.by_url import elsewhere, must, say, serve, write
from rig.processes import stop
from rig.regions import BACKUP, restored
from rig.script import CONTROL, TMP, need, verdict
from rig.tenants import put

server = serve("server")
put("steps/1_plans.sql", "CREATE TABLE plans(terms);")
must(server.url, "create", "template")
must(server.url, "migrate", "template", TMP + "/steps")
write(server.url, "template", "INSERT INTO plans VALUES (zeroblob(500000))")
stop(server)

# A limit stops the copy at the point at which a kill could.
server = serve("server", server.address, "--max-database-size", "100KB")
for name in "tenants/a", "tenants/b":
    need(say(server.url, "create", name, "--from", "template").returncode, "the copy was made")
must(server.url, "backup", "--to", BACKUP)
stop(server)
if CONTROL:
    server = serve("server", server.address)
else:
    done, server = restored()
    need(done.returncode == 0, "the recovery failed")

is_refused = say(server.url, "create", "tenants/a", "--from", "template").returncode != 0
is_migrated = say(server.url, "migrate", "tenants/b", TMP + "/steps").returncode == 0
is_migrated |= say(server.url, "sql", "tenants/[b]", put("one.sql", "CREATE TABLE t(x);")).returncode == 0
plans = elsewhere(server.url, "tenants/b", "SELECT count(*) FROM plans")
verdict(is_refused or is_migrated, f"create is refused: {is_refused}; the empty copy is migrated: {is_migrated}, {plans}")
