# A drop ended the feed on a follower

**Found by** an independent test of the tools for tenants.

**How it showed.** When a name was dropped and made again in the source, the feed of all tenants ended with "its history was cut".

**Cause.** The feed believes only a drop that is in the log, and the source's log is copied once a minute.

**Fix.** The follower logs the drop of its copy.

**Test.** `a_feed_on_a_follower_tells_of_a_drop_at_once`.

**Cost.** A follower's log has two entries for each drop.
