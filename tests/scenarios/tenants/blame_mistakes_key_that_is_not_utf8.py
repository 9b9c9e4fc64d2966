"""A table's earlier key was text that is not UTF-8. For those versions `blame` shows another row, whose key is the escape of
that text. Cause: `Walk::rekey` in blame.rs went on with the key as people read it. Control: the key is valid.
"""

import json

from rig.by_url import say, serve, write
from rig.script import CONTROL, verdict

url = serve("server").url
first = "'a'" if CONTROL else "CAST(x'6180' AS TEXT)"
write(
    url,
    "shop",
    "CREATE TABLE users(code PRIMARY KEY, mail)",
    rf"INSERT INTO users VALUES ({first}, 'ann'), ('a\x80', 'bob')",
    "BEGIN EXCLUSIVE",
    "CREATE TABLE new(code, mail PRIMARY KEY)",
    "INSERT INTO new SELECT * FROM users",
    "DROP TABLE users",
    "ALTER TABLE new RENAME TO users",
    "COMMIT",
)
done = say(url, "blame", "shop", "users", "ann", "--json")
listed = [(it["version"], it["row"] and it["row"]["mail"]) for it in json.loads(done.stdout)]
verdict(listed != [(2, "ann")], f"blame lists {listed}")
