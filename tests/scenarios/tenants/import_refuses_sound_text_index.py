"""`import` refuses a sound full-text index of an older SQLite as damaged, if a value in it is a REAL such as 0.1 + 0.2.
Cause: crates/cli/src/soundness.rs lets only the command's own SQLite judge a virtual table, and that makes other text of the
value. Control: the value is 0.5.
"""

import sqlite3

from rig.by_url import say, serve
from rig.script import CONTROL, TMP, verdict

url, db = serve("server").url, sqlite3.connect(TMP + "/shop.db", isolation_level=None)
db.execute("CREATE VIRTUAL TABLE search USING fts5(name, price)")
db.execute("INSERT INTO search VALUES ('tea', ?)", [0.5 if CONTROL else 0.1 + 0.2])
db.execute("INSERT INTO search(search) VALUES ('integrity-check')")
db.close()
code = say(url, "import", TMP + "/shop.db", "shop").returncode
verdict(code != 0, f"`import` exits with {code}")
