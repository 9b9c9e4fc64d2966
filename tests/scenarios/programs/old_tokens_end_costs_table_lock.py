#!/usr/bin/python3
"""A large transaction loses its tables as its first token expires, though the token's file was renewed seconds before.

No transaction begins meanwhile, so the file is not read until the heartbeat's claim is denied. `expel` has by then left the
owner, which waits for a new link. But the denied claim enters that owner in the session again (`compared_entry` comes before
`admit`, in crates/server/src/node/session.rs), so the link's end is a second `disconnect`. `awaits_reconnection`
(scheduling/large_writers.rs) was false for a writer that was awaited already, and it was ended. In the control the first token
lasts an hour.
"""

import os
import threading
import time

from rig.applications import Shell, failed, serve
from rig.packages import must
from rig.programs import pf
from rig.script import CONTROL, TMP, verdict


def token(lasts):
    return must(pf("token", "--key", TMP + "/key", "--database", "*", "--access", "write", "--expires", lasts))


def renew(lasts):
    with open(TMP + "/new", "w") as file:
        file.write(token(lasts))
    os.rename(TMP + "/new", TMP + "/token")


with open(TMP + "/keys", "w") as keys:
    print(must(pf("token", "keygen", TMP + "/key")), file=keys)
serve(None, "--token-keys", TMP + "/keys")
rival = Shell("file:shop?vfs=pagefold&token=" + token("1h"), timeout=60)
rival.must(
    "CREATE TABLE big(id INTEGER PRIMARY KEY, v)",
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 20000) INSERT INTO big SELECT x, randomblob(500) FROM c",
)
renew("1h" if CONTROL else "8s")
began, os.environ["PAGEFOLD_TOKEN_FILE"] = time.time(), TMP + "/token"
job = Shell("file:shop?vfs=pagefold")
job.must("BEGIN IMMEDIATE", "UPDATE big SET v = randomblob(500)")
renew("2h")
let_in = []
waiter = threading.Thread(target=lambda: (rival.sql("UPDATE big SET v = 1 WHERE id = 1"), let_in.append(time.time() - began)))
waiter.start()
outcome = []
while time.time() < began + 13 and not failed(outcome):
    outcome = job.sql("UPDATE big SET v = randomblob(500) WHERE id = 7")
    time.sleep(0.05)
outcome = outcome or job.sql("COMMIT")
job.sql("ROLLBACK")
waiter.join()
verdict(failed(outcome), f"the job got {outcome or 'its commit'}; the other writer was let in after {let_in[0]:.1f} s")
