"""If a folder has one doubtful name, the order of one tenant's rows in pagefold_migrations decides the order of all steps for
others, even of those whose numbers leave no doubt. That tenant can write the table, and here has copied it in the order of
its key. Promise: tenants.md ("The order is that of the numbers"). Cause: `follow` in precedent.rs sorts every step by the
last of the fullest records, and compares it neither with the numbers nor with the other records. Control: the tenant leaves
its table alone.
"""

from rig.by_url import elsewhere, must, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, TMP + "/steps"
put("steps/1_start.sql", "CREATE TABLE prices(amount); INSERT INTO prices VALUES (7);")
put("steps/9_cents.sql", "UPDATE prices SET amount = amount * 100;")
put("steps/20_fee.sql", "UPDATE prices SET amount = amount + 50;")
for name in "abc":
    must(url, "create", "tenants/" + name)
must(url, "migrate", "tenants/*", steps)
# An earlier release would have applied this with the others.
for folder in "steps", "more":
    put(folder + "/views.sql", "CREATE VIEW cheap AS SELECT * FROM prices;")
must(url, "migrate", "tenants/*", TMP + "/more")
if not CONTROL:
    write(
        url,
        "tenants/c",
        "CREATE TEMP TABLE copy AS SELECT * FROM pagefold_migrations ORDER BY name",
        "DELETE FROM pagefold_migrations",
        "INSERT INTO pagefold_migrations SELECT * FROM copy",
    )
must(url, "create", "tenants/new")
say(url, "migrate", "tenants/*", steps)
got = elsewhere(url, "tenants/new", "SELECT * FROM prices")
verdict(got == [[5700]], f"the others have 750, and the new tenant has {got}")
