"""`migrate` refuses an ordinary step, whose second statement follows a comment and sets a column that the first has set.
Cause: `takes_back` (crates/cli/src/commands/migrate/mirror.rs) can't tell that from an undo half under a heading that it does
not know. Control: there is no comment.
"""

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
must(url, "create", "shop")
put("steps/1_start.sql", "CREATE TABLE users(first, last, name, slug);")
put(
    "steps/2_backfill.sql",
    f"""UPDATE users SET name = first WHERE last IS NULL;
{"" if CONTROL else "-- Backfill everybody"}
UPDATE users SET name = trim(first || ' ' || ifnull(last, ''));
""",
)
code = say(url, "migrate", "shop", TMP + "/steps").returncode
verdict(code != 0, f"`migrate` exits with {code}")
