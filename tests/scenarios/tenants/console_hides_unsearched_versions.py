"""A row is made, changed and deleted, its table gets another key, and the row is made again. The console shows the last insert as
the row's whole history. The command says that earlier versions were not searched. Promise: auditing.md (it "lists every
commit", or "says so and goes no further back"). Cause: `changes` in console/job.rs drops `unsearched`. Control: the table
keeps its key.
"""

import http.client
import json
import os
import subprocess

from rig.by_url import serve, write
from rig.processes import children
from rig.programs import free_address
from rig.script import BIN, CONTROL, verdict

url, address = serve("server").url, free_address()
first_key = "id, mail PRIMARY KEY" if CONTROL else "id INTEGER PRIMARY KEY, mail UNIQUE"
write(
    url,
    "shop",
    f"CREATE TABLE users({first_key}, role)",
    "INSERT INTO users VALUES (1, 'ann', 'user')",
    "UPDATE users SET role = 'admin'",
    "DELETE FROM users WHERE id = 1",
    "BEGIN EXCLUSIVE",
    "CREATE TABLE new(id, mail PRIMARY KEY, role)",
    "INSERT INTO new SELECT * FROM users",
    "DROP TABLE users",
    "ALTER TABLE new RENAME TO users",
    "COMMIT",
    "INSERT INTO users VALUES (2, 'ann', 'guest')",
)
command = [BIN + "/pagefold", "console", "--listen", address]
children.append(subprocess.Popen(command, stdout=subprocess.PIPE, env=dict(os.environ, PAGEFOLD_URL=url)))
children[-1].stdout.readline()
console = http.client.HTTPConnection(address, timeout=60)
job = {"run": "blame", "database": "shop", "table": "users", "key": ["ann"]}
console.request("POST", "/run", json.dumps(job), {"Content-Type": "application/json"})
answer = console.getresponse().read().decode()
assert "guest" in answer, answer
verdict("admin" not in answer and "searched" not in answer, f"the console answers {answer}")
