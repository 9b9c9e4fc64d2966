"""`migrate` refuses SQLite's usual way to rebuild a table, if the passing names begin with `_` and a comment stands between the
renames. It does so for all databases, even if others have had the file. Cause: `operands`
(crates/cli/src/commands/migrate/mirror.rs) takes such a name for a sign, so the second rename seems to take the first back.
Control: the names begin with a letter.
"""

from rig.by_url import say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, prefix = serve("server").url, "" if CONTROL else "_"
write(url, "shop", "CREATE TABLE users(name)")
put(
    "steps/1_rebuild.sql",
    f"""CREATE TABLE {prefix}users_new(name NOT NULL);
INSERT INTO {prefix}users_new SELECT * FROM users;
ALTER TABLE users RENAME TO {prefix}users_old;
-- Put the new table in its place
ALTER TABLE {prefix}users_new RENAME TO users;
DROP TABLE {prefix}users_old;
""",
)
code = say(url, "migrate", "shop", TMP + "/steps").returncode
verdict(code != 0, f"`migrate` exits with {code}")
