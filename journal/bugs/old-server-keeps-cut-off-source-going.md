# A server of 5645dc8 keeps a source going that is cut off from `follow`

**Found by** an independent test of the operator's tools, as a lead from reading the code.

**How it showed.** A source with one old and one new server was cut off, and its follower was promoted with `--source-is-down`. Both regions acknowledged commits.

**Cause.** An old server does not listen for `follow`. It is sure for as long as it reaches etcd, and its pulse keeps the new ones sure.

**Still open,** until the upgrade is complete. No fix was built. New servers could disregard the pulse, but the old one would go on with its own databases. All that it obeys is a fence. New servers could
set one when `follow` falls silent, but that could not be lifted safely afterwards, since [an old server can't tell it from a promotion's](old-server-lifts-fence-after-promotion.md), and a source with only old servers would be no better off.

**Test.** `regions/old_server_keeps_cut_off_source_going`, which is expected to fail.
