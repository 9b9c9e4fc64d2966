# A starved server was still given databases

**Found by** reading the code, during the work on this release. Who read it was not recorded.

**How it showed.** In reading [the first fix](starved-server-keeps-databases.md), and then in the tests below. A server takes some 9 s to say that it is starved, and kept for ten minutes
any database that was handed to it meanwhile. A starved server could also be a standby, and so take over in a failover or from a server that was stopping.

**Cause.** The ten minutes are for a database that itself starves its owner, but applied to all. A standby was chosen by its machine before its load, and kept for as long as it followed.

**Fix.** They don't apply if the server's last heartbeat before the database came had found it late already. A standby is chosen among the servers that are not starved, if there are any,
and one that becomes starved is replaced. A server that is stopping passes it over too.

**Test.** `a_server_that_is_handed_a_database_before_it_knows_that_it_is_starved_does_not_keep_it` and `a_starved_server_stands_by_and_takes_over_from_one_that_leaves_only_if_no_other_can`.

**Cost.** A new standby starts cold, and may be on the owner's machine. A database that comes before the first late heartbeat can't be told from the cause, and still stays for ten minutes. Not measured.
