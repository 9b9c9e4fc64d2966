#!/usr/bin/python3
"""After a completed promotion the old source loses its commit store, and is recovered on its own pack store. `promote
--follower-was-not-promoted` then lifts its fence, and both regions take writes. Only `--forget-follower` should.

Cause: the seal is only the key `region-sealed` of the first group (server/src/region/mod.rs, `seal`). The pack store's copy
of the ties has the fence, and not that. Control: it is only restarted.
"""

from rig.by_url import elsewhere, must, say, serve
from rig.processes import stop
from rig.regions import lose, regions, sync
from rig.script import CONTROL, verdict

source, follower = regions("shop")
must(source.url, "gc", "shop")
sync(source, follower)
must(follower.url, "promote")
if CONTROL:
    stop(source)
    source = serve("source", source.address)
else:
    source = lose(source, "source")
    must(source.url, "recover", "--yes")
say(source.url, "promote", "--follower-was-not-promoted")
answer = elsewhere(source.url, "shop", "INSERT INTO t VALUES (2)")
verdict(answer == [], f"the old source answers a write with {answer}")
