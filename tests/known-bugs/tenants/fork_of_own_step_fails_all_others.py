"""One tenant has had a step of its own. Once that tenant is forked, `migrate` fails for every other tenant, and says to give
them the step. Promise: tenants.md (such a step "counts as its own"). Cause: `is_one_databases_own` in readiness.rs counts
the fork's copy of the record as a second database that has had it. Control: another tenant is forked.
"""

import os

from lib import CONTROL, TMP, must, put, say, serve, verdict

url, steps = serve("server").url, TMP + "/steps"
for name in "abcdef":
    must(url, "create", "tenants/" + name)
put("steps/1_start.sql", "CREATE TABLE t(a);")
must(url, "migrate", "tenants/*", steps)
own = put("steps/2_hotfix.sql", "DELETE FROM t;")
must(url, "migrate", "tenants/a", steps)
os.remove(own)
must(url, "fork", "tenants/b" if CONTROL else "tenants/a", "tenants/trial")
put("steps/3_more.sql", "CREATE TABLE u(a);")
done = say(url, "migrate", "tenants/*", steps)
verdict("it lacks 2_hotfix.sql" in done.stdout + done.stderr, f"migrate exits with {done.returncode}")
