#!/usr/bin/python3
"""After a recovery, the feed never prints a drop that has survived it, and ends with a false error once the name is made again.

A tenant is dropped shortly before the commit store is lost. `recover` brings it back as dropped, and loses no commit. The feed
says that it "was not dropped". When the name is used again, it fails with "its history was cut", at every run.

Cause: the feed believes only the cluster's log (cli/src/commands/changes/tail.rs, `print_drop`), whose last entries were in the
commit store alone. It does not look at the dropped databases.

Control: the commit store is not lost.
"""

from rig.by_url import must, names, say, serve
from rig.regions import lose, make
from rig.script import CONTROL, TMP, give_up, verdict

FEED = "changes", "tenants/*", "--from", "0", "--cursor", TMP + "/cursor", "--json"
server = serve("data")
for name in "tenants/1", "tenants/2":
    make(server, name)
    must(server.url, "gc", name)
must(server.url, *FEED)
must(server.url, "drop", "tenants/1")
if not CONTROL:
    server = lose(server, "data")
    must(server.url, "recover", "--yes")
names(server.url, "--dropped") == ["tenants/1"] or give_up("the drop has not survived")
first = say(server.url, *FEED)
make(server, "tenants/1", 2)
second = say(server.url, *FEED)
verdict('"dropped"' not in first.stdout + second.stdout, f"the feed said: {first.stderr.strip()}; then: {second.stderr.strip()}")
