#!/usr/bin/python3
"""`promote` succeeds "with every commit" while the source has a lost database, and an application then gets an empty one in its
place.

The source is a new cluster in which `recover --from` has failed for one database, since a pack of the backup was not there
yet. That name is lost: it can be neither opened nor created. A follower is set up, and promoted. Neither command names that
database.

Cause: the census marks a lost name only if the follower has a copy (recovery/src/region/census.rs: `and_modify`, and
`has_copy`). Nothing else tells the follower of the name, so it is free there.

Control: the backup is whole, and the database is recovered.
"""

import glob
import json
import os

from rig.by_url import elsewhere, follow, must, names, say, serve, write
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

lost, east, west = serve("lost"), serve("east"), serve("west")
for name in "shop", "wiki":
    write(lost.url, name, "CREATE TABLE t(x)", "INSERT INTO t VALUES (randomblob(5000))")
must(lost.url, "backup", "--to", TMP + "/backup")
wiki = json.loads(must(lost.url, "info", "wiki", "--json"))["id"]
oldest = glob.glob(f"{TMP}/backup/{wiki}/*/*.pack")
write(lost.url, "wiki", "INSERT INTO t VALUES (1)")
must(lost.url, "backup", "--to", TMP + "/backup")
for pack in [] if CONTROL else oldest:
    os.remove(pack)
say(east.url, "recover", "--from", TMP + "/backup")
APPLICATION = "CREATE TABLE IF NOT EXISTS t(x)", "SELECT count(*) FROM t"
before = elsewhere(east.url, "wiki", *APPLICATION)
if names(east.url) != ["shop", "wiki"] or isinstance(before, list) != CONTROL:
    give_up(f"the source has {names(east.url)}, and wiki gives {before}")
following = follow(east.url, west.url)
wait_for(lambda: "Following" in following.said()) or give_up(following.said())
done = say(west.url, "promote")
after = elsewhere(west.url, "wiki", *APPLICATION)
verdict(after == [[0]], f"promote exits with {done.returncode}; wiki's 2 rows counted as {before} before, and as {after} after")
