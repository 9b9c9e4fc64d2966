#!/usr/bin/python3
"""A feed on a follower prints `dropped` for a live database that nobody has ever dropped.

`follow` is down for longer than the database's window, so it is copied afresh. The feed should say that its cursor has expired.
It first tells its consumer that the tenant is gone.

Cause: the old copy is set aside as a drop (recovery/src/region/arrange.rs, `seed`), and the new one has another id. The feed
takes the two for a drop and a new database of that name (cli/src/commands/changes/tail.rs, `may_be_another` and `print_drop`).

Control: the feed reads the source.
"""

import time

from rig.by_url import must, names, say
from rig.regions import make, regions, sync
from rig.script import CONTROL, TMP, give_up, verdict

FEED = "changes", "tenants/*", "--cursor", TMP + "/cursor", "--json"
source, follower = regions("tenants/1")
sync(source, follower)
url = (source if CONTROL else follower).url
must(url, *FEED)
make(source, "tenants/1", 2)
make(source, "tenants/1", 4)
must(source.url, "retention", "tenants/1", "1s")
time.sleep(2)
must(source.url, "gc", "tenants/1")
sync(source, follower)
names(url) == ["tenants/1"] or give_up("it is not live")
done = say(url, *FEED)
verdict('"dropped"' in done.stdout, f"of a live database the feed printed: {done.stdout.strip()}")
