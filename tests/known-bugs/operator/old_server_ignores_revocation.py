#!/usr/bin/python3
"""During an upgrade, `token revoke` succeeds and the token goes on writing through a server of 23cab19. So does a key that is
removed later.

Promises D49 (no access after a token's revocation or its key's removal) and D55. docs/security.md says to revoke nothing until
then. Two servers, one of each release, share a keyring. One token is revoked, and later another's key is removed. Both still
commit, and `status` succeeds.

Cause: the old server can't parse the revocation's line, and so keeps its last keyring for good. Nothing compares the servers'
keyrings. Showed 3 times of 3.

Control: both servers are of this release.
"""

import os
import time

import lib
from lib import BIN, CONTROL, TMP, elsewhere, etcd, must, say, serve, verdict, write

keys, STORES = TMP + "/trusted.keys", ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
kept, removed = must("", "token", "keygen", TMP + "/kept.key"), must("", "token", "keygen", TMP + "/removed.key")
open(keys, "w").write(kept + removed)


def token(key, *more):
    return must("", "token", "--key", f"{TMP}/{key}.key", *more).strip()


admin = token("kept", "--database", "*", "--access", "admin")
tokens = {
    why: token(key, "--database", "shop", "--access", "write") for why, key in [("revoked", "kept"), ("key removed", "removed")]
}
lib.BIN = BIN if CONTROL else os.environ["OLD_BIN"]
first = serve("first", "127.0.0.1:0", *STORES, "--token-keys", keys)
lib.BIN = BIN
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
    status.returncode == 0 and any(isinstance(it, list) for it in answers.values()),
    (f"status ends with {status.returncode:.0f}, and writes give {answers}"),
)
