# A test of creation in an outage failed now and then

**Found by** runs of `servers/restart_in_outage_stops_creation`, which failed twice in six with its fix. Its waits were raised to 10 s on a guess.

**How it showed.** A new database could not be opened after two servers had restarted in turn, while the pack store was down.

**Cause.** The test killed the first server 2 s after the second had started. A server becomes a witness when it sees another raise the count, which takes up to two looks of 2 s. So often none was left,
and a server that has no witness must read the pack store before it creates a name. We read the count in etcd at each step, in ten runs of each:

| the wait before the first kill, and after each restart | failed | the count after the first kill |
| --- | --- | --- |
| 2 and 4 s, as at first | 9 | stood still in those 9, and rose in the other |
| 2 and 10 s | 8 | stood still in those 8, and rose in the others |
| 10 and 4 s | 0 | rose in all |

**Fix.** None in the server. With no witness left, nothing tells the commit store from a copy that was put back, and an application could get an empty database in place of its own. The manual had
promised creation "also on servers that restart", and now says in turn.

**Test.** The longer waits stay. With its own fix turned off, that test failed in 3 runs of 3, so it guards that as before. What the short wait had met by chance is now shown every time by
`operator/last_witness_restarts_in_outage`, which is expected to fail.

**Cost.** None.
