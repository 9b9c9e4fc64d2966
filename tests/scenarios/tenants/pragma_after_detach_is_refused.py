"""After a DETACH, a step is refused if it checks a table of its own just after making or renaming it, as SQLite's recipe for a
rebuild does. Cause: `ensure_unused` (crates/cli/src/commands/sql/attachments.rs) lists `own_names` before the previous statement
has run. Control: another statement stands between the two.
"""

import sqlite3

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
must(url, "create", "shop")
sqlite3.connect(TMP + "/seed.db").executescript("CREATE TABLE seed(name); INSERT INTO seed VALUES ('tea')")
put(
    "steps/1_seed.sql",
    f"""ATTACH '{TMP}/seed.db' AS source;
CREATE TABLE new_items AS SELECT * FROM source.seed;
DETACH source;
ALTER TABLE new_items RENAME TO items;
{"SELECT 1;" if CONTROL else ""}
PRAGMA foreign_key_check(items);
""",
)
code = say(url, "migrate", "shop", TMP + "/steps").returncode
verdict(code != 0, f"`migrate` exits with {code}")
