"""One tenant has had a step of its own. Once that tenant is forked, `migrate` fails for every other tenant, and says to give
them the step. So it does without that fork. Cause: the folder and the records are the same as for a step that was deleted after a
canary, which the others must not skip (crates/cli/src/commands/migrate/readiness.rs). Control: the folder says to skip it.
"""

import os

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
for name in "abcdef":
    must(url, "create", "tenants/" + name)
put("steps/1_start.sql", "CREATE TABLE t(a);")
must(url, "migrate", "tenants/*", steps)
own = put("steps/2_hotfix.sql", "DELETE FROM t;")
must(url, "migrate", "tenants/a", steps)
os.remove(own)
CONTROL and put(own + ".skip", "")
must(url, "fork", "tenants/a", "tenants/trial")
put("steps/3_more.sql", "CREATE TABLE u(a);")
done = say(url, "migrate", "tenants/*", steps)
verdict("it lacks 2_hotfix.sql" in done.stdout + done.stderr, f"migrate exits with {done.returncode}")
