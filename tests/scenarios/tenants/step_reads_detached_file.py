"""A step that attaches one file after another copies the rows of the file that it has detached, and succeeds. Promise:
tenants.md (each database gets the file, as SQLite would run it). Cause: attachments.rs puts a DETACH off, and relies
on the authorizer to refuse later uses. SQLite names no schema to it for count(*), and does not ask it for INSERT ... SELECT
*. Control: the table's name has its schema in front.
"""

import sqlite3

from rig.by_url import elsewhere, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
TABLES = ["CREATE TABLE history(month, amount)", "CREATE TABLE loaded(month, count)"]
write(url, "shop", *TABLES)
script = ""
for month, count in ("jan", 1), ("feb", 2):
    rows = ", ".join(f"('{month}', {amount})" for amount in range(count))
    sqlite3.connect(f"{TMP}/{month}.db").executescript(f"CREATE TABLE sales(month, amount); INSERT INTO sales VALUES {rows}")
    sales = f"{month}.sales" if CONTROL else "sales"
    script += f"""ATTACH '{TMP}/{month}.db' AS {month};
        INSERT INTO history SELECT * FROM {sales};
        INSERT INTO loaded SELECT '{month}', count(*) FROM {sales};
        DETACH {month};
    """
put("steps/1_load.sql", script)
ALL = "SELECT * FROM history UNION ALL SELECT * FROM loaded"
local = sqlite3.connect(":memory:")
local.executescript(";".join([*TABLES, script]))
wanted = [list(row) for row in local.execute(ALL)]
done = say(url, "migrate", "shop", TMP + "/steps")
got = elsewhere(url, "shop", ALL)
verdict(done.returncode == 0 and got != wanted, f"migrate exits with {done.returncode} and saves {got}; SQLite saves {wanted}")
