"""Every tenant has had steps 1 and 2, whose files are then deleted. One is restored to before step 2, and is the first to get the
new step 3. It skips step 2 without a word, though three records beside it show that. Promise: tenants.md ("fails until the
file is back. Only the records of others in the pattern show that, or of several beside it"). Cause: `kin` in readiness.rs
keeps only records that have the folder's first step, and nobody has yet. Control: the pattern covers all tenants.
"""

import os

from rig.by_url import elsewhere, must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
old = [
    put("steps/1_start.sql", "CREATE TABLE prices(amount); INSERT INTO prices VALUES (7);"),
    put("steps/2_cents.sql", "UPDATE prices SET amount = amount * 100;"),
]
for name in "abcd":
    must(url, "create", "tenants/" + name)
must(url, "migrate", "tenants/*", steps)
for file in old:
    os.remove(file)
must(url, "restore", "tenants/a", "--at", 1)
put("steps/3_fee.sql", "UPDATE prices SET amount = amount + 50;")
say(url, "migrate", "tenants/*" if CONTROL else "tenants/a", steps)
got = elsewhere(url, "tenants/a", "SELECT * FROM prices")
verdict(got == [[57]], f"the price is {got}; it should be 7 or 750")
