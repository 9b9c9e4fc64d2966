"""`migrate` runs an undoing half whose heading is not in English, and records the step as applied. Promise: tenants.md ("Nothing
is undone"). Cause: undoing.rs knows a half by English words, or by its dropping what the file has just made. Control: the heading
is `-- Down`.
"""

from rig.by_url import say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, heading = serve("server").url, "-- Down" if CONTROL else "-- Deshacer"
write(url, "shop", "CREATE TABLE prices(amount)", "INSERT INTO prices VALUES (7)")
put("steps/1_cents.sql", f"UPDATE prices SET amount = amount * 100;\n\n{heading}\nUPDATE prices SET amount = amount / 100;\n")
code = say(url, "migrate", "shop", TMP + "/steps").returncode
prices = write(url, "shop", "SELECT * FROM prices")
verdict(code == 0 and prices != [[700]], f"`migrate` exits with {code}, and the prices are {prices}")
