#!/usr/bin/python3
"""`gc --purge` succeeds and says that the follower was purged too, while the follower still has the erased row.

Promise: docs/history.md, and "The source's `gc --purge` purges both" in docs/recovery.md. Each region is one machine, here a
network namespace, whose commands reach their own server on loopback, with the same port. `follow` runs on the follower's.

Cause: the source knows its follower by the `PAGEFOLD_URL` that `follow` had. The purge goes to that URL and never checks
which cluster answers (cli/src/commands/gc.rs, `purge`), so it purges the source twice.

Control: `follow` is given the follower's outer address. It needs a network namespace of its own.
"""

import glob
import os
import socket
import subprocess
import time

from rig.by_url import elsewhere, must, say, serve, write
from rig.processes import children
from rig.script import BIN, CONTROL, TMP, give_up, verdict, wait_for

if [name for _, name in socket.if_nameindex()] != ["lo"]:
    give_up("this needs a network namespace with only loopback")
EAST, WEST, LOCAL = (f"pagefold://{host}:7611" for host in ("10.9.7.1", "10.9.7.2", "127.0.0.1"))
machine = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 300"], stdout=subprocess.PIPE)
children.append(machine)
machine.stdout.readline()
THERE = ["nsenter", f"--net=/proc/{machine.pid}/ns/net"]
subprocess.run(["ip", "link", "add", "east", "type", "veth", "peer", "name", "west", "netns", str(machine.pid)], check=True)
for place, link, address in ([], "east", "10.9.7.1/24"), (THERE, "west", "10.9.7.2/24"):
    steps = f"ip addr add {address} dev {link}; ip link set {link} up; ip link set lo up"
    subprocess.run([*place, "sh", "-ec", steps], check=True)


def in_west(*words):
    env = dict(os.environ, PAGEFOLD_URL=WEST if CONTROL else LOCAL)
    command = [*THERE, BIN + "/pagefold", *words]
    children.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env))
    return children[-1]


def packs_with_secret(region):
    return [it for it in glob.glob(f"{TMP}/{region}/**/*.pack", recursive=True) if secret[100:132] in open(it, "rb").read()]


serve("east", "0.0.0.0:7611", "--insecure", "--advertise", "10.9.7.1:7611")
west = in_west("serve", "--data", TMP + "/west", "--listen", "0.0.0.0:7611", "--insecure", "--advertise", "10.9.7.2:7611")
west.stdout.readline()
secret = os.urandom(400)
write(LOCAL, "shop", "PRAGMA secure_delete=ON", "CREATE TABLE t(a)", f"INSERT INTO t VALUES (x'{secret.hex()}')")
must(LOCAL, "gc", "shop")
in_west("follow", "--from", EAST)
wait_for(lambda: packs_with_secret("west") and "shop" in must(WEST, "list")) or give_up("the follower has no copy")
write(LOCAL, "shop", "PRAGMA secure_delete=ON", "DELETE FROM t", "VACUUM")
must(LOCAL, "retention", "shop", "1s")
wait_for(lambda: elsewhere(WEST, "shop", "SELECT count(*) FROM t") == [[0]]) or give_up("the follower is behind")
time.sleep(4)
done = say(LOCAL, "gc", "shop", "--purge")
left = packs_with_secret("west")
verdict(done.returncode == 0 and bool(left), f"the purge exits with {done.returncode}, and the row is in {left}")
