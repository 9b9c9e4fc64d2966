"""`migrate` runs an undoing half that it recognises, if 5645dc8 has run that file on another tenant. Promise: tenants.md.
Cause: a file that one database has had can't be changed, so `follow` in precedent.rs gives it to the others as it is.
Control: no tenant has had the file.
"""

from rig.by_url import must, say, serve, write
from rig.processes import stop
from rig.script import CONTROL, TMP, verdict
from rig.stored import stored
from rig.tenants import put

STEPS = TMP + "/steps"


def migrate_one():
    server = serve("server")
    for name in "tenants/a", "tenants/b":
        write(server.url, name, "CREATE TABLE prices(amount)", "INSERT INTO prices VALUES (7)")
    CONTROL or must(server.url, "migrate", "tenants/a", STEPS)
    stop(server)


put("steps/1_cents.sql", "UPDATE prices SET amount = amount * 100;\n/* Down */\nUPDATE prices SET amount = amount / 100;\n")
stored(migrate_one, "server")
url = serve("server").url
code = say(url, "migrate", "tenants/b", STEPS).returncode
prices = write(url, "tenants/b", "SELECT * FROM prices")
verdict(code == 0 and prices != [[700]], f"`migrate` exits with {code}, and the prices are {prices}")
