#!/usr/bin/python3
"""A server of format 4 dates two commits ahead, and then forks their database. The fork is recovered from a backup that
has neither its parent nor the cluster's log. A token for the fork alone reads the first of those commits.

Cause: only the dates are left to say where the fork's own history begins (journal/fork-past.md)."""

import shutil
from pathlib import Path

from rig.backups import must, run, server
from rig.clocks import wrong_clock
from rig.script import TMP, verdict
from rig.stored import FOR_EVER, stored


def back_up():
    """By 23cab19."""
    library, set_offset = wrong_clock()
    set_offset(0)
    server("data", LD_PRELOAD=library)
    run("theirs", "CREATE TABLE t(a)")
    must("retention", "theirs", FOR_EVER)
    set_offset(120)
    run("theirs", "INSERT INTO t VALUES ('secret')")
    run("theirs", "UPDATE t SET a = 0")
    set_offset(0)
    must("fork", "theirs", "ours")
    must("retention", "ours", FOR_EVER)
    run("ours", "UPDATE t SET a = 'own'")
    must("drop", "theirs", "--forever", "--yes")
    must("backup", "--to", TMP + "/backup")
    shutil.rmtree(TMP + "/backup/actions")  # Format 2 had no log.


stored(back_up, "backup")
Path(TMP, "trusted").write_text(must("token", "keygen", TMP + "/key"))
operator, tenant = (
    must("token", "--key", TMP + "/key", "--database", scope, "--access", "admin").strip() for scope in ("*", "ours")
)
server("new", "--token-keys", TMP + "/trusted")
must("recover", "--from", TMP + "/backup", PAGEFOLD_TOKEN=operator)
blame = must("blame", "ours", "t", "1", PAGEFOLD_TOKEN=tenant)
verdict("secret" in blame, "blame shows a token for the fork what its parent had deleted")
