# A read token could keep moving its database

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** `security/read_token_moves_database`: four false complaints about a quiet owner moved the database four times.

**Cause.** A server believed a complaint about an owner that is quiet, whatever the token's access, since a reader too must be able
to start a failover. Nothing limited how often.

**Fix.** The commit store keeps the last complaint of a read token that was passed on, in `complaint/<id>`. For ten minutes no server passes on a
read token's complaint about a later owner. An owner that has stopped renewing its lease is replaced as before.

At first each server only remembered the moves in which it had taken part. That left one move in ten minutes for each further server: three with four servers.
A test of that showed it on bcdbedd.

The ten minutes go by the time of day. So two machines whose clocks are further apart than that, with no third to overrule one, set no limit.

**Test.** `a_read_token_can_have_its_database_moved_but_not_again_and_again` and `nor_once_more_through_each_further_server`. The other tests of `eviction.rs` now complain with a write token.

**Cost.** If a second live owner is cut off from its clients within ten minutes, and only read tokens use the database, they may wait out the rest of that time.
A database about which a read token has complained has one more small key, which a drop leaves.
