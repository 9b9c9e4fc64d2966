#!/usr/bin/python3
"""Of two servers, a database's owner can't read the keyring that revokes a token. That token goes on writing through it.

Promise D49 (no access after a token's revocation). Cause: a server went by its last keyring for as long as the next was unusable.
Once the server refuses, a good token must still reach the database, through the other. Control: both can read the keyring.
"""

import os
import shutil

from rig.by_url import elsewhere, must, serve, write
from rig.etcd import etcd
from rig.script import CONTROL, TMP, verdict, wait_for

keys, STORES = [TMP + "/first.keys", TMP + "/second.keys"], ("--etcd", etcd("etcd").url, "--packs", TMP + "/packs")
open(keys[0], "w").write(must("", "token", "keygen", TMP + "/key"))
shutil.copy(*keys)
stolen, good = (must("", "token", "--key", TMP + "/key", "--database", "shop", "--access", "write").strip() for _ in range(2))
first = serve("first", "127.0.0.1:0", *STORES, "--token-keys", keys[0])
os.environ["PAGEFOLD_TOKEN"] = good
write(first.url, "shop", "CREATE TABLE t(x)")
second = serve("second", "127.0.0.1:0", *STORES, "--token-keys", keys[1])

must("", "token", "revoke", stolen, "--token-keys", keys[1])
os.rename(shutil.copy(keys[1], TMP + "/next"), keys[0]) if CONTROL else os.remove(keys[0])
os.environ.update(PAGEFOLD_TOKEN=stolen, PAGEFOLD_TIMEOUT="3")
is_refused = wait_for(lambda: isinstance(elsewhere(first.url, "shop", "INSERT INTO t VALUES (1)"), str), 60)
os.environ.update(PAGEFOLD_TOKEN=good, PAGEFOLD_TIMEOUT="60")
answer = elsewhere(f"{first.url},{second.address}", "shop", "DELETE FROM t", "SELECT count(*) FROM t")
verdict(not is_refused or answer != [[0]], f"the revoked token is refused: {is_refused}; a good one gets {answer!r}")
