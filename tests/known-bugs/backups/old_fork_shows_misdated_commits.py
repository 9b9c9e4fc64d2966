#!/usr/bin/python3
"""A server of format 4 dates two commits ahead, and then forks their database. The fork is recovered from a backup that
has neither its parent nor the cluster's log. A token for the fork alone reads the first of those commits.

Cause: only the dates are left to say where the fork's own history begins (journal/fork-past.md)."""

import os
import shutil
from pathlib import Path

from lib import TMP, must, run, server, verdict, wrong_clock

OLD = os.environ["OLD_BIN"]
library, set_offset = wrong_clock()
set_offset(0)
server("data", bin=OLD, LD_PRELOAD=library)
run("theirs", "CREATE TABLE t(a)")
set_offset(120)
run("theirs", "INSERT INTO t VALUES ('secret')")
run("theirs", "UPDATE t SET a = 0")
set_offset(0)
must("fork", "theirs", "ours", bin=OLD)
run("ours", "UPDATE t SET a = 'own'")
must("drop", "theirs", "--forever", "--yes", bin=OLD)
must("backup", "--to", TMP + "/backup", bin=OLD)
shutil.rmtree(TMP + "/backup/actions")  # Format 2 had no log.

Path(TMP, "trusted").write_text(must("token", "keygen", TMP + "/key"))
operator, tenant = (
    must("token", "--key", TMP + "/key", "--database", scope, "--access", "admin").strip() for scope in ("*", "ours")
)
server("new", "--token-keys", TMP + "/trusted")
must("recover", "--from", TMP + "/backup", PAGEFOLD_TOKEN=operator)
blame = must("blame", "ours", "t", "1", PAGEFOLD_TOKEN=tenant)
verdict("secret" in blame, "blame shows a token for the fork what its parent had deleted")
