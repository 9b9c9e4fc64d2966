#!/usr/bin/python3
"""etcd's own log keeps an erased row for a day at most, and a purge names each earlier store that a member keeps.

The log of a quiet group once kept the row for good, since etcd deletes a file only after 128 MB more. Here the supervisor's date
jumps by 13 hours.

Control: the date does not jump, so the row stays.
"""

import glob
import os
import shutil

from rig.by_url import elsewhere, must, write
from rig.clocks import wrong_clock
from rig.network import own_network
from rig.programs import start
from rig.script import CONTROL, TMP, need, verdict, wait_for

own_network()
SECRET, (library, set_shift) = os.urandom(32), wrong_clock()
words = ["cluster", "up", "--port", "7433", "--data", TMP + "/cluster", "--packs", TMP + "/packs"]
url = start(*words, env=dict(os.environ, LD_PRELOAD=library)).url
members = [it.removesuffix("/member") for it in glob.glob(TMP + "/cluster/**/member", recursive=True)]


def logs_with_row():
    found = []
    for path in [it for member in members for it in glob.glob(member + "/member/wal/*.wal")]:
        try:
            found += [path] * (SECRET in open(path, "rb").read())
        except FileNotFoundError:
            continue
    return found


write(url, "kept", "CREATE TABLE t(x)", "INSERT INTO t VALUES (1)")
write(url, "shop", "CREATE TABLE t(x)", f"INSERT INTO t VALUES (x'{SECRET.hex()}')")
must(url, "drop", "shop", "--forever", "--yes")
need(wait_for(lambda: len(logs_with_row()) == len(members) > 0), "the row is not in each member's log")

shutil.copy(members[0] + "/member/snap/db", members[0] + "/kept/old.searched")
if members[0] + "/kept" not in (said := must(url, "gc", "kept", "--purge")):
    verdict(True, f"a member keeps an earlier store, and the purge said: {said}")

CONTROL or set_shift(13 * 3600)
wait_for(lambda: not logs_with_row(), 300, 2)
need(wait_for(lambda: elsewhere(url, "kept", "SELECT x FROM t") == [[1]]), "the other database is not served")
verdict(bool(logs_with_row()), f"13 hours later these files have the row: {logs_with_row()}")
