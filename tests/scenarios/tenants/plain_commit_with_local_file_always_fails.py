"""In plain mode, with `synchronous=OFF` or `journal_mode=MEMORY` on Pagefold's main database, every transaction that also writes
a local file fails with SQLITE_IOERR_WRITE. There is no other writer. Promise: compatibility.md ("One transaction may write
both ... whatever its own synchronous and journal_mode are"). Cause: `sync` in database/commit.rs puts the commit off until
SQLite's second phase. The journal is closed by then, which `may_be_half_undone` takes for `journal_mode=OFF`.
Control: those settings are left alone.
"""

import os

from rig.by_url import elsewhere, serve, write
from rig.script import CONTROL, TMP, verdict

url, outcomes = serve("server").url, {}
os.environ["PAGEFOLD_SQLITE_INTERNALS"] = "off"
ATTACH = f"ATTACH '{TMP}/outbox.db' AS outbox"
write(url, "shop", "CREATE TABLE t(a)", ATTACH, "CREATE TABLE outbox.mail(a)")
BOTH = ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)", "INSERT INTO mail VALUES (1)", "COMMIT"]
for setting in "synchronous = OFF", "journal_mode = MEMORY":
    outcomes[setting] = elsewhere(url, "shop", "SELECT 1" if CONTROL else f"PRAGMA main.{setting}", ATTACH, *BOTH) or "saved"
verdict(set(outcomes.values()) != {"saved"}, f"a lone writer's commits: {outcomes}")
