"""A limit: `migrate` runs a whole file, also an undoing half that makes again what the step has dropped, under a heading that
it does not know. An ordinary step that redefines an index has the very same statements. SQLite's shell must leave the very
same schema.
"""

import subprocess

from rig.by_url import say, serve, write
from rig.script import TMP, verdict
from rig.tenants import put

TABLES = "CREATE TABLE prices(amount)", "CREATE INDEX old ON prices(amount)"
STEP = "DROP INDEX old;\n\n-- Kumoa\nCREATE INDEX old ON prices(amount);\n"
INDEXES = "SELECT sql FROM sqlite_schema WHERE tbl_name = 'prices' AND type = 'index'"

shell = subprocess.run(["sqlite3", "-bail"], input=";".join([*TABLES, STEP, INDEXES]), capture_output=True, text=True)
control = shell.returncode, shell.stdout.splitlines()
url = serve("server").url
write(url, "shop", *TABLES)
put("steps/1_tidy.sql", STEP)
ours = say(url, "migrate", "shop", TMP + "/steps").returncode, [sql for (sql,) in write(url, "shop", INDEXES)]
verdict(ours != control or not control[1], f"`migrate` exits with and leaves {ours}, and the shell {control}")
