"""A row is changed and deleted, and its table later gets another key. `blame` says that an unrelated CREATE TABLE deleted it,
and leaves out the true change and the true delete. Promise: auditing.md (it "lists every commit after which SELECT * gave
another row"). Cause: `Walk::run` in blame.rs searches only the last version of each schema. If the row is absent there, it
notes it as absent for all of that schema's versions, and says so only if it finds nothing at all. Control: the table keeps
its key.
"""

import json

from rig.by_url import say, serve, write
from rig.script import CONTROL, verdict

url = serve("server").url
first_key = "id, mail PRIMARY KEY" if CONTROL else "id INTEGER PRIMARY KEY, mail UNIQUE"
write(
    url,
    "shop",
    f"CREATE TABLE users({first_key}, role)",
    "INSERT INTO users VALUES (1, 'ann', 'user')",
    "CREATE TABLE unrelated(a)",
    "UPDATE users SET role = 'admin'",
    "DELETE FROM users WHERE id = 1",
    "BEGIN EXCLUSIVE",
    "CREATE TABLE new(id, mail PRIMARY KEY, role)",
    "INSERT INTO new SELECT * FROM users",
    "DROP TABLE users",
    "ALTER TABLE new RENAME TO users",
    "COMMIT",
)
done = say(url, "blame", "shop", "users", "ann", "--json")
listed = [(it["version"], it["row"] and it["row"]["role"]) for it in json.loads(done.stdout or "[]")]
wanted = [(5, None), (4, "admin"), (2, "user")]
verdict(done.returncode == 0 and listed != wanted, f"blame lists {listed}, and the truth is {wanted}")
