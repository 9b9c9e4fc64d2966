"""Two canaries have had steps 2 and 3. Both files are then lost, as by a merge, and another step 2 takes the first one's place.
Once a third tenant has had that, `migrate` gives it step 4 without step 3. Promise: tenants.md (a database that lacks
such a step "fails until the file is back"). Cause: `has_parted` (crates/cli/src/commands/migrate/relatives.rs) takes the canaries
for another application's, and ignores their whole record. Control: the file of step 2 stays.
"""

import os

from rig.by_url import must, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
for name in "canary1", "canary2", "shop":
    must(url, "create", "tenants/" + name)
put("steps/1_start.sql", "CREATE TABLE prices(amount); INSERT INTO prices VALUES (7);")
must(url, "migrate", "tenants/*", steps)
index = put("steps/2_index.sql", "CREATE INDEX by_amount ON prices(amount);")
cents = put("steps/3_cents.sql", "UPDATE prices SET amount = amount * 100;")
must(url, "migrate", "tenants/*", steps, "--canary", 2)
os.remove(cents)
if not CONTROL:
    os.remove(index)
    put("steps/2_notes.sql", "CREATE TABLE notes(text);")
say(url, "migrate", "tenants/shop", steps)
put("steps/4_fee.sql", "UPDATE prices SET amount = amount + 50;")
say(url, "migrate", "tenants/shop", steps)
prices = write(url, "tenants/shop", "SELECT * FROM prices")
verdict(prices == [[57]], f"the price is {prices}; it is 750 with steps 3 and 4, and 7 with neither")
