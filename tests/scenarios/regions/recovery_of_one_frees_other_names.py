#!/usr/bin/python3
"""After `recover --from BACKUP --only NAME` in a new cluster, an application gets an empty database for any other name of the
backup.

The manual says that a lost name can be neither opened nor created, and that a new cluster learns those names "as `recover`
begins". An operator brings back the most urgent tenant first, and lets applications in. A `query` of all tenants then
succeeds with one.

Cause: the other databases are left out before the names are kept (recovery/src/recover/mod.rs, `databases.retain` and
`keep_name`).

Control: `--only` is left out.
"""

from rig.by_url import elsewhere, must, say
from rig.regions import BACKUP, regions
from rig.script import CONTROL, verdict

lost, new = regions("tenants/urgent", "tenants/other")
must(lost.url, "backup", "--to", BACKUP)
must(new.url, "recover", "--from", BACKUP, *[] if CONTROL else ["--only", "tenants/urgent"])
say(new.url, "query", "tenants/*", "SELECT count(*) FROM t")
found = elsewhere(new.url, "tenants/other", "CREATE TABLE IF NOT EXISTS t(a)", "SELECT count(*) FROM t")
say(new.url, "recover", "--from", BACKUP)
verdict(found == [[0]], f"the other tenant's one row was counted as {found}")
