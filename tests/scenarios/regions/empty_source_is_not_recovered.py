#!/usr/bin/python3
"""A source with no database loses its commit store. `recover` succeeds, yet it creates no database and says to run `recover`.

Promise: docs/recovery.md, "it creates no database until then, and stays the same source".

Cause: the ties are taken on only as a database comes back (server/src/region/recovered.rs, `recover_ties`), while
`unless_ties_are_lost` refuses until they are.

Control: the source has a database.
"""

import os

from rig.by_url import elsewhere, follow, must
from rig.regions import caught_up, lose, regions
from rig.script import CONTROL, give_up, verdict

source, follower = regions(*["first"] * CONTROL)
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up("follow did not catch up")
if CONTROL:
    must(source.url, "gc", "first")
source = lose(source, "source")
must(source.url, "recover")
os.environ["PAGEFOLD_TIMEOUT"] = "15s"
found = elsewhere(source.url, "shop", "CREATE TABLE t(a)")
verdict(found != [], f"a new database gives {found}")
