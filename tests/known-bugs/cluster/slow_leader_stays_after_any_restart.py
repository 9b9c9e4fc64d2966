#!/usr/bin/python3
"""For half a minute after any machine of its cell has stopped or started, etcd's leader keeps the lead though its disk is slow.

Cause: `make_way` (cluster/src/etcd/slow_disk.rs) asks for `Links::are_calm`, which was made for Ceph's OSDs. That is false for
30 s after any two supervisors differ on who is up, as they do at nearly each stop or start.

Control: no machine is restarted. It needs /dev/fuse, loop devices and mkfs.ext4.
"""

import os
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

from rig.processes import sh, spawn
from rig.programs import pf
from rig.script import CONTROL, give_up, in_thread, need, verdict, wait_for
from rig.site import Site, mounts
from rig.stores import connect

SLOW_DRIVE = Path(__file__).resolve().parents[2] / "rig/slow_drive.py"
LIMIT = 12


def write(db):
    while True:
        began = time.monotonic()
        try:
            db.execute("INSERT INTO t VALUES (1)")
            commits.append((began, time.monotonic() - began))
        except sqlite3.OperationalError:
            pass
        time.sleep(0.01)


def drive_at(path):
    """Mounts a file system whose flushes can be made slow, and returns the process that serves it."""
    os.makedirs(path)
    open(path + ".drive", "w").close()
    drive = spawn([sys.executable, "-I", SLOW_DRIVE, path + ".drive"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    need(drive.stdout.readline(), "cannot make a drive")
    mounts.extend([path + ".drive", path])
    sh(f"mkfs.ext4 -qF -b4096 -Jsize=32 -Enodiscard,lazy_itable_init=1,lazy_journal_init=1 {path}.drive")
    sh(f"mount -t ext4 -o loop,noinit_itable {path}.drive {path}; rmdir {path}/lost+found")
    return drive


site = Site([dict(server=True, rack=f"rack{n}", groups=[0] * (n < 3)) for n in range(6)], packs=True)
commits, drives = [], [drive_at(site.path(n, f"m{n}-etcd0")) for n in range(3)]
for n in range(6):
    site.power_on(n)
    time.sleep(0.33)  # Real machines do not probe in step.
site.until_well()
connect("shop", timeout=30).execute("CREATE TABLE t(x)")
need(wait_for(lambda: pf("move", "shop", site.hosts[3] + ":7433").returncode == 0), "could not move it")
in_thread(write, connect("shop", timeout=5))
time.sleep(36)  # The start itself has the same effect.
for n in [] if CONTROL else [4, 5]:
    site.stop(n)
    time.sleep(3)
    site.power_on(n)
    site.until_well()
leaders = [n for n in range(3) if site.leads(n)]
need(leaders, "no member leads")
print(0.1, file=drives[leaders[0]].stdin, flush=True)
began = time.monotonic()
while not any(site.leads(n) for n in range(3) if n != leaders[0]):
    time.sleep(0.3) if time.monotonic() < began + 45 else give_up("the lead never moved, so the other disks may be slow too")
took, during = time.monotonic() - began, sorted(length for at, length in commits if at > began) or [0]
verdict(
    took > LIMIT,
    "{}, the leader with the slow disk stayed for {:.0f} s, in which a commit took {:.0f} ms".format(
        "with no restart" if CONTROL else "after two other machines were restarted", took, during[len(during) // 2] * 1000
    ),
)
