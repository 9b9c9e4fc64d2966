"""While `migrate --dry-run` rehearses on `acme`, a token for `acme.*` reads all of that database, which it does not cover.
Promise: security.md (scopes). Cause: the fork is named `acme.5e7c1.pagefold-rehearsal`, and `Scope::covers` ties only a clearing
fork to its parent. Control: the token is for `acme/*`.
"""

import os
import subprocess

from rig.by_url import elsewhere, write
from rig.processes import children
from rig.script import BIN, CONTROL, TMP, give_up, verdict
from rig.tenants import become, guarded, put

url = guarded().url
write(url, "acme", "CREATE TABLE t(a)", "INSERT INTO t VALUES ('private')")
put("steps/1_slow.sql", "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q WHERE i < 5e6) SELECT count(*) FROM q;")
words = [BIN + "/pagefold", "migrate", "acme", TMP + "/steps", "--dry-run"]
children.append(rehearsal := subprocess.Popen(words, env=dict(os.environ, PAGEFOLD_URL=url)))
become("acme/*" if CONTROL else "acme.*", "read")
if isinstance(elsewhere(url, "acme", "SELECT * FROM t"), list):
    give_up("the token covers the parent")
seen = None
while rehearsal.poll() is None and seen != [["private"]]:
    seen = elsewhere(url, "acme.5e7c1.pagefold-rehearsal", "SELECT * FROM t")
if seen is None or rehearsal.wait() != 0:
    give_up("the rehearsal failed, or ended too soon")
verdict(seen == [["private"]], f"the other scope's token gets {seen}")
