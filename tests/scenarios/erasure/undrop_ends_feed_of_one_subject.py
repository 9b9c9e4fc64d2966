#!/usr/bin/python3
"""With no fault, an `undrop` of a tenant that is older than its window ends `changes --subject --follow` for all tenants, at
each restart too.

The error advises `--snapshot`, which can't be given with `--subject`.

Cause: an undropped database is followed from its beginning, and only without `--subject` is it excused if that has expired
(cli/src/commands/changes/tail.rs, `turn`).

Control: `--subject` is left out.
"""

import time

from rig.by_url import must, serve, spawn, write
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

url = serve("data").url
for name in "tenants/1", "tenants/2":
    write(url, name, "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)")
must(url, "retention", "tenants/1", "1s")
time.sleep(2)
must(url, "gc", "tenants/1")
must(url, "retention", "tenants/1", "30d")
words = ["changes", "tenants/*", "--follow", "--json", "--cursor", TMP + "/cursor"] + ([] if CONTROL else ["--subject", "ada"])
feed = spawn(url, *words)
time.sleep(2)
must(url, "drop", "tenants/1")
wait_for(lambda: '"dropped"' in feed.said()) or give_up("the drop is not printed: " + feed.said())
must(url, "undrop", "tenants/1")
if wait_for(lambda: feed.poll() is not None, 8):
    feed = spawn(url, *words)
verdict(wait_for(lambda: feed.poll() is not None, 5), "the feed's last line is: " + feed.said().strip().splitlines()[-1][:200])
