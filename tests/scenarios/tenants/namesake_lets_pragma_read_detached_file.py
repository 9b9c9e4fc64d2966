"""After a `DETACH`, `pragma_table_info('t')` gives the columns of the detached file's table, if the database has an index or a
trigger named t. SQLite gives none. Cause: `note_own_names` (crates/cli/src/commands/sql/attachments.rs) takes the names of all
kinds of object alike. Control: the index has another name.
"""

import sqlite3

from rig.by_url import must, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
sqlite3.connect(TMP + "/old.db").executescript("CREATE TABLE t(x, y)")
must(url, "create", "shop")
script = f"""ATTACH '{TMP}/old.db' AS old; CREATE TABLE copy AS SELECT * FROM old.t; DETACH old;
CREATE INDEX {"other" if CONTROL else "t"} ON copy(x); CREATE TABLE found AS SELECT name FROM pragma_table_info('t');"""
found = [] if say(url, "sql", "shop", put("step.sql", script)).returncode else write(url, "shop", "SELECT * FROM found")
verdict(bool(found), f"the pragma has found {found}")
