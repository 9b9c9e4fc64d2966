"""A tenant is restored to before a step whose file has since been deleted. `migrate` of that tenant alone skips the step
without a word, and so does `migrate` of a new, empty tenant. The records of the tenants beside them show the step. Promise:
tenants.md ("A database that lacks such a step, as after a restore, fails until the file is back"). Cause: `neighbours` in
readiness.rs looks beside a database only if its record is not empty, and lacks the folder's first step. Control: the
pattern covers all tenants.
"""

import os

from rig.by_url import elsewhere, must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
put("steps/1_start.sql", "CREATE TABLE prices(amount); INSERT INTO prices VALUES (7);")
cents = put("steps/2_cents.sql", "UPDATE prices SET amount = amount * 100;")
put("steps/3_fee.sql", "UPDATE prices SET amount = amount + 50;")
for name in "abcd":
    must(url, "create", "tenants/" + name)
must(url, "migrate", "tenants/*", steps)
os.remove(cents)
must(url, "restore", "tenants/a", "--at", 1)
must(url, "create", "tenants/new")
wrong = []
for name in "tenants/a", "tenants/new":
    say(url, "migrate", "tenants/*" if CONTROL else name, steps)
    wrong += [name] * (elsewhere(url, name, "SELECT * FROM prices") == [[57]])
verdict(bool(wrong), f"these have had step 3 without step 2: {wrong}")
