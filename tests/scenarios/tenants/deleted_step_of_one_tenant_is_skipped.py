"""Only a canary has had a step when its file is deleted. `migrate` warns, gives the others the next step without it, and
succeeds. Promise: tenants.md (a database that lacks such a step "fails until the file is back"). Cause: `is_one_databases_own` in
readiness.rs takes a step that just one tenant has had for that tenant's own. Control: there are two canaries.
"""

import os

from rig.by_url import must, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
tenants = ["tenants/" + name for name in "abcd"]
for name in tenants:
    must(url, "create", name)
put("steps/1_start.sql", "CREATE TABLE prices(amount); INSERT INTO prices VALUES (7);")
must(url, "migrate", "tenants/*", steps)
cents = put("steps/2_cents.sql", "UPDATE prices SET amount = amount * 100;")
for name in tenants[: 2 if CONTROL else 1]:
    must(url, "migrate", name, steps)
os.remove(cents)
put("steps/3_fee.sql", "UPDATE prices SET amount = amount + 50;")
say(url, "migrate", "tenants/*", steps)
wrong = [name for name in tenants if write(url, name, "SELECT * FROM prices") == [[57]]]
verdict(bool(wrong), f"these have had step 3 without step 2: {wrong}")
