"""After a DETACH, `pragma_table_info` and `pragma_table_list` still answer from the detached file, and the step saves that.
Promise: tenants.md (each database gets the file, as SQLite would run it). Cause: attachments.rs puts a DETACH off. A
pragma without a schema names none to the authorizer, and runs as a statement of its own, which `ensure_unused` does not see.
Control: the pragma is given the schema.
"""

import sqlite3

from rig.by_url import elsewhere, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, TABLE, script = serve("server").url, "CREATE TABLE fields(month, name);", ""
write(url, "shop", TABLE)
for month, columns in ("jan", "amount"), ("feb", "cents, tax"):
    sqlite3.connect(f"{TMP}/{month}.db").executescript(f"CREATE TABLE sales({columns})")
    schema = f", '{month}'" * CONTROL
    script += f"""ATTACH '{TMP}/{month}.db' AS {month};
        INSERT INTO fields SELECT '{month}', count(*) FROM {month}.sales;
        INSERT INTO fields SELECT '{month}', name FROM pragma_table_info('sales'{schema});
        DETACH {month};
    """
put("steps/1_load.sql", script)
local = sqlite3.connect(":memory:")
local.executescript(TABLE + script)
wanted = [list(row) for row in local.execute("SELECT * FROM fields")]
done = say(url, "migrate", "shop", TMP + "/steps")
got = elsewhere(url, "shop", "SELECT * FROM fields")
verdict(done.returncode == 0 and got != wanted, f"migrate exits with {done.returncode} and saves {got}; SQLite saves {wanted}")
