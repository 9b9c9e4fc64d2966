#!/usr/bin/python3
"""`follow --replace-diverged` drops a copy whose original the source has lost. A feed on the follower never prints that drop.

It fails instead, at each run, and says that the database "was not dropped", though `list --dropped` has it.

Cause: such a copy is set aside with no dates (recovery/src/region/arrange.rs, `do_without_original`). The log then calls it a
`replace` (server/src/admin/manage.rs, `action_of`), though no other copy follows, and the feed takes that for no drop
(`unlogged_drop`).

Control: the source drops the database.
"""

import shutil

from rig.by_url import must, names, say, serve
from rig.processes import stop
from rig.regions import make, regions, sync
from rig.script import CONTROL, TMP, give_up, verdict

FEED = "changes", "tenants/*", "--cursor", TMP + "/cursor", "--json", "--snapshot"
source, follower = regions("tenants/1")
sync(source, follower)
stop(source)
shutil.copytree(TMP + "/source", TMP + "/earlier")
source = serve("source", source.address)
must(source.url, "promote", "--follower-was-not-promoted")
make(source, "tenants/2")
sync(source, follower)
must(follower.url, *FEED)
if CONTROL:
    must(source.url, "drop", "tenants/2")
else:
    stop(source)
    shutil.rmtree(TMP + "/source")
    shutil.move(TMP + "/earlier", TMP + "/source")
    source = serve("source", source.address)
sync(source, follower, "--replace-diverged")
names(follower.url, "--dropped") == ["tenants/2"] or give_up("the copy was not dropped")
runs = [say(follower.url, *FEED) for _ in range(2)]
is_told = '"dropped"' in runs[0].stdout
verdict(not is_told or runs[1].returncode != 0, f"drop printed: {is_told}; the feed exits with {[it.returncode for it in runs]}")
