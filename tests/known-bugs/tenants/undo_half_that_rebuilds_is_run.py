"""`migrate` runs an undoing half that makes again what the step has dropped, under a heading in a language that it does not
know. Promise: tenants.md ("Nothing is undone"). Cause: an ordinary step that redefines an index has the very same statements.
Control: the heading is `-- Down`.
"""

from lib import CONTROL, TMP, put, say, serve, verdict, write

url, heading = serve("server").url, "-- Down" if CONTROL else "-- Kumoa"
write(url, "shop", "CREATE TABLE prices(amount)", "CREATE INDEX old ON prices(amount)")
put("steps/1_tidy.sql", f"DROP INDEX old;\n\n{heading}\nCREATE INDEX old ON prices(amount);\n")
code = say(url, "migrate", "shop", TMP + "/steps").returncode
left = write(url, "shop", "SELECT name FROM sqlite_schema WHERE name = 'old'")
verdict(code == 0 and bool(left), f"`migrate` exits with {code}, and leaves {left}")
