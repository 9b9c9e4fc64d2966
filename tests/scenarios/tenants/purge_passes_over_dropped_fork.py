"""A purge succeeds, with a note, and leaves a deleted row in a pack that a dropped fork shares, though that fork never had the
row. A fork outside the token's scope does the same. Promise: erasure.md (a purge removes "each byte that no kept version has").
Cause: such a fork can't be purged by name, so `purge_region` in gc.rs only counts it. Control: the fork is live and in scope.
"""

import os
import pathlib
import time

from rig.by_url import must, say, write
from rig.script import CONTROL, TMP, give_up, verdict
from rig.tenants import become, guarded

url = guarded().url


def is_stored(secret):
    """Random bytes are stored as they are, so no block has to be decompressed."""
    files = [it.read_bytes() for it in pathlib.Path(TMP, "server/packs").rglob("*.pack")]
    return any(secret[at : at + 32] in file for file in files for at in range(0, len(secret), 1000))


def outlasts_purge(case):
    name, fork, secret = f"acme/{case}", f"audit/{case}", os.urandom(20_000)
    become("*", "admin")
    write(url, name, "CREATE TABLE t(v)")
    must(url, "set", name, "secure_delete", "on")
    write(url, name, f"INSERT INTO t VALUES (x'{secret.hex()}')")
    must(url, "gc", name)
    must(url, "fork", name, fork, "--version", 1, "--same-tenant")
    if not is_stored(secret) or write(url, fork, "SELECT count(*) FROM t") != [[0]]:
        give_up("the row is not where it should be")
    write(url, name, "DELETE FROM t")
    must(url, "retention", name, "1s")
    if not CONTROL:
        must(url, "drop", fork) if case == "dropped" else become("acme/*", "admin")
    time.sleep(3)
    return say(url, "gc", name, "--purge").returncode == 0 and is_stored(secret)


left = list(filter(outlasts_purge, ["dropped", "foreign"]))
verdict(bool(left), f"the purge succeeds, and the row stays, beside these forks: {left}")
