#!/usr/bin/python3
"""A `migrate` step with `PRAGMA pagefold_ids` that fails leaves the ids as they were. It is taken once they have been set.

Control: the step has no such pragma.
"""

import json
import os

from rig.by_url import must, say, serve, write
from rig.script import CONTROL, TMP, give_up, verdict

url = serve("server").url
write(url, "shop", "CREATE TABLE orders(id INTEGER PRIMARY KEY, code)", "INSERT INTO orders(code) VALUES ('a'), ('a')")
os.mkdir(TMP + "/steps")
open(TMP + "/steps/1_number_by_code.sql", "w").write(
    "PRAGMA pagefold_ids = 'loose';\n" * (not CONTROL) + "CREATE UNIQUE INDEX by_code ON orders(code);\n"
)
done = say(url, "migrate", "shop", TMP + "/steps")
done.returncode or give_up("the step did not fail")
ids, is_denied = json.loads(must(url, "info", "shop", "--json"))["ids"], "nothing of it was saved" in done.stdout + done.stderr
if ids == "exact":
    write(url, "shop", "DELETE FROM orders")
    must(url, "set", "shop", "ids", "loose")
    must(url, "migrate", "shop", TMP + "/steps")
verdict(ids != "exact" and is_denied, f"after the failed step the database has ids {ids}")
