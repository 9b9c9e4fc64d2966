"""`query` fails with PAGEFOLD_TOKEN_FILE=/dev/stdin, though `list` works. Cause: each database is read by a process of its own,
which opens that path again, and has its job on standard input. Control: the token is in an ordinary file.
"""

import os
import subprocess

from rig.by_url import write
from rig.script import BIN, CONTROL, give_up, verdict
from rig.tenants import guarded, put

url = guarded().url
write(url, "shop", "CREATE TABLE t AS SELECT 'found' AS v")
token = os.environ.pop("PAGEFOLD_TOKEN")
os.environ.update(PAGEFOLD_URL=url, PAGEFOLD_TOKEN_FILE=put("token", token) if CONTROL else "/dev/stdin")


def piped(*words):
    return subprocess.run([BIN + "/pagefold", *words], input=token, capture_output=True, text=True, timeout=40)


if "shop" not in piped("list").stdout:
    give_up("`list` does not take the token either")
done = piped("query", "shop", "SELECT v FROM t")
verdict("found" not in done.stdout, f"`query` exits with {done.returncode}: {done.stderr.strip()!r}")
