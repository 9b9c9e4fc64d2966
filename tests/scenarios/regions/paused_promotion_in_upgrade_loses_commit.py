#!/usr/bin/python3
"""While the source has a server of the previous release left, `promote` must not say "with every commit", and lack one.

`promote` is paused after it has taken the last commits. The follower is still read-only, so the operator tries to lift the
fence with `--follower-was-not-promoted`, and an application to commit. Then `promote` wakes.

Control: both of the source's servers are of this release.
"""

import base64
import itertools
import math
import signal
import time

from rig.by_url import elsewhere, pf, serve, spawn
from rig.etcd import ask, etcd
from rig.processes import kill_tree
from rig.programs import previous, using
from rig.regions import make, sync
from rig.script import BIN, CONTROL, TMP, give_up, verdict

SUM = "SELECT sum(a) FROM t"


def is_sealed(store):
    found = ask(store.url + "/v3/kv/range", dict(key="AA==", range_end="AA==", keys_only=True))
    return any(b"region-sealed" in base64.b64decode(it["key"]) for it in found.get("kvs", ()))


aim, end = 8, time.time() + 180
for n in itertools.count():
    time.time() < end or give_up("the command was never paused at that step")
    store = etcd(f"etcd{n}")
    shared = "127.0.0.1:0", "--etcd", store.url, "--packs", f"{TMP}/packs{n}"
    with using(BIN if CONTROL else previous()):
        other = serve(f"other{n}", *shared)
    source, follower = serve(f"source{n}", *shared), serve(f"follower{n}")
    make(source, "shop")
    sync(source, follower)
    # The command goes on in short steps, until the source has been fenced for a few of them. On a busy machine no count
    # is sure to find the last ones, so two tries in three go on until the seal shows.
    is_counted = n % 3 == 0
    log, seen = open(TMP + "/log"), ""
    log.read()
    promote, steps = spawn(follower.url, "promote"), aim if is_counted else math.inf
    while steps and promote.poll() is None and not is_sealed(store):
        promote.send_signal(signal.SIGCONT)
        time.sleep(0.0002)
        promote.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        seen += log.read()
        steps -= "change=Fence" in seen
    if is_counted:
        aim = max(1, aim - 2) if "change=Promote" in seen else aim + 1
    if "change=Promote" not in seen:
        lifted = pf(source.url, "promote", "--follower-was-not-promoted")
        if "has been promoted, or may be" in lifted.stderr:
            verdict(False, "the fence could not be lifted once the last commits were taken")
        if lifted.returncode == 0:
            # The other server hears of it a moment later.
            time.sleep(2)
            make(source, "shop", 2)
            promote.send_signal(signal.SIGCONT)
            if promote.wait(60) == 0 and (found := elsewhere(follower.url, "shop", SUM)) != [[3]]:
                verdict(
                    True, f"a sum of 3 was acknowledged, the follower has {found}, and promote said: {promote.said().strip()}"
                )
    for process in promote, source, follower, other, store:
        kill_tree(process)
