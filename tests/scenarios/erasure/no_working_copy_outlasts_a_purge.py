#!/usr/bin/python3
"""After forks and rehearsals, some of them killed, a purge that succeeds has left an erased row on no disk of either region.

Both commands work in a fork with a name. `follow` once copied that and kept it for 30 days. A killed command left it for good.
"""

import glob
import os
import random
import signal
import time

from rig.by_url import follow, must, names, pf, serve, spawn, write
from rig.connections import SERIES
from rig.regions import BACKUP, caught_up
from rig.script import TMP, need, verdict, wait_for
from rig.tenants import put

SEED = int(os.environ.get("SEED", 1))
chance, SECRET = random.Random(SEED), os.urandom(40)
source, follower = serve("east").url, serve("west").url
following = follow(source, follower, "--json")
guests = SERIES % 20000 + "INSERT INTO guests SELECT 'guest', randomblob(300) FROM q"
erika = f"INSERT INTO guests VALUES ('Erika', x'{SECRET.hex()}')"
write(source, "shop", "PRAGMA secure_delete = OFF", "CREATE TABLE guests(name, passport)", guests, erika)
write(source, "shop", "PRAGMA secure_delete = OFF", "DELETE FROM guests WHERE rowid % 5 = 0")
put("steps/1_slow.sql", "CREATE TABLE sums AS " + SERIES % 2000000 + "SELECT sum(i) FROM q;")
need(caught_up(following), following.said())


def working_copies(url, *more):
    return [it for it in names(url, *more) if ".pagefold-" in it]


# The last rehearsal is killed, since the next would delete what one has left.
runs = [(kind, ending) for kind in ("fork", "migrate") for ending in (None, signal.SIGINT)] + [("fork", signal.SIGKILL)]
for number, (kind, ending) in enumerate([*chance.sample(runs, len(runs)), ("migrate", signal.SIGKILL)]):
    before = working_copies(source)
    words = ["fork", "shop", f"trial{number}"] if kind == "fork" else ["migrate", "shop", TMP + "/steps", "--dry-run"]
    command = spawn(source, *words)
    wait_for(lambda: set(working_copies(source)) - set(before) or command.poll() is not None, 60, 0)  # noqa: B023
    ending and command.send_signal(ending)
    need(command.wait(120) == 0 or ending, command.said())
left = working_copies(source)
must(source, "backup", "--to", BACKUP)
need(caught_up(following), following.said())
if copied := working_copies(follower) + working_copies(follower, "--dropped"):
    verdict(True, f"with seed {SEED} the follower has {copied}")
if any(b".pagefold-rehearsal" in open(it, "rb").read() for it in glob.glob(BACKUP + "/checkpoints/*/*") if os.path.isfile(it)):
    verdict(True, f"with seed {SEED} the backup has a rehearsal")
need(left, "no command was killed in time")

for fork in [it for it in names(source) if it.startswith("trial") and it not in left]:
    must(source, "drop", fork, "--forever", "--yes")
    need(wait_for(lambda: fork in names(follower, "--dropped")), following.said())  # noqa: B023
    must(follower, "drop", fork, "--forever", "--yes")
write(source, "shop", "DELETE FROM guests WHERE name = 'Erika'", "VACUUM")
must(source, "retention", "shop", "1s")
time.sleep(2)


def is_purged():
    done = pf(source, "gc", "shop", "--purge")
    return done.returncode == 0 and "Expired versions" not in done.stdout


need(wait_for(is_purged, 150, 2), pf(source, "gc", "shop", "--purge"))
packs = [it for region in ("east", "west") for it in glob.glob(f"{TMP}/{region}/packs/**", recursive=True) if os.path.isfile(it)]
found = [it for it in packs if SECRET in open(it, "rb").read()] + working_copies(source)
verdict(bool(found), f"with seed {SEED}, after a purge the erased guest is in {found}")
