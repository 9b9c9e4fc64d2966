#!/usr/bin/python3
"""During an upgrade, a revoked token must not go on writing through a server of the previous release. Nor must one whose key
is removed later.

Promises D49 (no access after a token's revocation or its key's removal) and D55. Control: both servers are of this release.
"""

import os
import time

from rig.by_url import elsewhere, must, say, serve, write
from rig.etcd import etcd
from rig.programs import previous, using
from rig.script import BIN, CONTROL, TMP, verdict

keys, STORES = TMP + "/trusted.keys", ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
kept, removed = must("", "token", "keygen", TMP + "/kept.key"), must("", "token", "keygen", TMP + "/removed.key")
open(keys, "w").write(kept + removed)


def token(key, *more):
    return must("", "token", "--key", f"{TMP}/{key}.key", *more).strip()


admin = token("kept", "--database", "*", "--access", "admin")
tokens = {
    why: token(key, "--database", "shop", "--access", "write") for why, key in [("revoked", "kept"), ("key removed", "removed")]
}
with using(BIN if CONTROL else previous()):
    first = serve("first", "127.0.0.1:0", *STORES, "--token-keys", keys)
os.environ["PAGEFOLD_TOKEN"] = admin
write(first.url, "shop", "CREATE TABLE t(x)")
second = serve("second", "127.0.0.1:0", *STORES, "--token-keys", keys)

if say("", "token", "revoke", tokens["revoked"], "--token-keys", keys).returncode:
    verdict(False, "the revocation is refused")
time.sleep(2)
open(keys + ".new", "w").write(open(keys).read().replace(removed, "")), os.rename(keys + ".new", keys)
time.sleep(3)
status, answers = say(second.url, "status"), {}
for why, os.environ["PAGEFOLD_TOKEN"] in tokens.items():
    answers[why] = elsewhere(first.url, "shop", f"INSERT INTO t VALUES ('{why}')", "SELECT x FROM t")
verdict(
    any(isinstance(it, list) for it in answers.values()),
    (f"status ends with {status.returncode:.0f}, and writes give {answers}"),
)
