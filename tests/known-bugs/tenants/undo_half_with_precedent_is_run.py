"""`migrate` runs an undoing half that it recognises, if 5645dc8 has run that file on another tenant. Promise: tenants.md
("Nothing is undone"). Cause: a file that one database has had can't be changed, so `follow` in precedent.rs gives it to the
others as it is. Control: no tenant has had the file.
"""

import os
import subprocess

from lib import CONTROL, TMP, put, say, serve, verdict, write

url, steps = serve("server").url, TMP + "/steps"
for name in "tenants/a", "tenants/b":
    write(url, name, "CREATE TABLE prices(amount)", "INSERT INTO prices VALUES (7)")
put("steps/1_cents.sql", "UPDATE prices SET amount = amount * 100;\n/* Down */\nUPDATE prices SET amount = amount / 100;\n")
if not CONTROL:
    command = [os.environ["PREVIOUS"] + "/pagefold", "migrate", "tenants/a", steps]
    subprocess.run(command, env=dict(os.environ, PAGEFOLD_URL=url), check=True, timeout=120)
code = say(url, "migrate", "tenants/b", steps).returncode
prices = write(url, "tenants/b", "SELECT * FROM prices")
verdict(code == 0 and prices != [[700]], f"`migrate` exits with {code}, and the prices are {prices}")
