"""Every database has had `seed.sql`, as an earlier release applied it after the numbered steps. Any new step is then refused.
Promise: tenants.md ("What has been applied stays usable"). Cause: `open_doubt` in precedent.rs compares the new step with
the last that was applied, though the record has settled their order. Control: that file has a number.
"""

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
must(url, "create", "shop")
put("steps/1_start.sql", "CREATE TABLE t(a);")
must(url, "migrate", "shop", steps)
for folder in "steps", "more":
    put(f"{folder}/{'2_' * CONTROL}seed.sql", "INSERT INTO t VALUES (1);")
must(url, "migrate", "shop", TMP + "/more")
must(url, "migrate", "shop", steps)
put("steps/3_more.sql", "CREATE TABLE u(a);")
done = say(url, "migrate", "shop", steps)
verdict("not numbered in the same way" in done.stderr, f"migrate exits with {done.returncode}")
