#!/usr/bin/python3
"""With no fault, an `undrop` in the source ends a feed of all tenants that reads the follower, if that tenant is older than its
window.

On the source the feed prints an `undrop` snapshot, as auditing.md says, and goes on.

Cause: that needs the `undrop` in the cluster's log (cli/src/commands/changes/tail.rs, `last_action`). The follower brings its
copy back at once (server/src/region/copies.rs, `undrop_copy`), but gets the source's log only every minute.

Control: the feed reads the source.
"""

import time

from rig.by_url import follow, must, spawn
from rig.regions import caught_up, regions
from rig.script import CONTROL, give_up, verdict, wait_for

source, follower = regions("tenants/1", "tenants/2")
must(source.url, "retention", "tenants/1", "1s")
time.sleep(2)
must(source.url, "gc", "tenants/1")
must(source.url, "retention", "tenants/1", "30d")
caught_up(follow(source.url, follower.url, "--json")) or give_up("it does not catch up")
feed = spawn((source if CONTROL else follower).url, "changes", "tenants/*", "--follow", "--json")
time.sleep(2)
must(source.url, "drop", "tenants/1")
wait_for(lambda: '"dropped"' in feed.said(), 90) or give_up("the drop is not printed: " + feed.said())
must(source.url, "undrop", "tenants/1")
wait_for(lambda: '"undrop"' in feed.said() or feed.poll() is not None, 90) or give_up("nothing came: " + feed.said())
verdict(feed.poll() is not None, "the feed's last line is: " + feed.said().strip().splitlines()[-1][:200])
