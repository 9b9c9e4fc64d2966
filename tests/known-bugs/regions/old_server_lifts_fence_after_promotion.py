#!/usr/bin/python3
"""While the source has a server of 5645dc8 left, this release's `promote --follower-was-not-promoted` lifts the fence of a
completed promotion, if it reaches that server. Both regions take writes, and a repeated `promote` says "with every commit".

docs/second-region.md says that while the source is being upgraded, only `--forget-follower` lifts a fence.

Cause: only a new server refuses it. The command sends an old one a plain `Resume` (protocol/src/version_5.rs), and a `promote`
that is run again has no `drained_at` by which to notice (recovery/src/region/promote.rs).

Control: the word reaches the new server. Set PREVIOUS to the programs of 5645dc8.
"""

import time

from lib import CONTROL, TMP, elsewhere, etcd, make, must, previous, say, serve, sync, using, verdict

shared = "127.0.0.1:0", "--etcd", etcd("etcd").url, "--packs", TMP + "/packs"
time.sleep(2)
with using(previous()):
    old = serve("old", *shared)
new, follower = serve("new", *shared), serve("follower")
make(new, "shop")
sync(new, follower)
must(follower.url, "promote")
say((new if CONTROL else old).url, "promote", "--follower-was-not-promoted")
time.sleep(3)
answer = elsewhere(new.url, "shop", "INSERT INTO t VALUES (2)")
again = say(follower.url, "promote").stdout.strip()
found = elsewhere(follower.url, "shop", "SELECT sum(a) FROM t")
verdict(answer == [], f"a write to the old source gives {answer}, the follower has {found}, and `promote` says: {again}")
