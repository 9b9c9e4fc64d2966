# A name that had vanished from one store and its copy was created anew

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `cluster/vanished_name_is_created_anew`: a name's record vanished whole from the leader's store, which was then sent to a member that had been cut off. Whoever opened the name before the stores were
compared got an empty database. Each store then had what the other lacked, so an operator had to choose.

**Cause.** A key counted as absent once two members said so, and one of those was a copy of the other.

**Fix.** Before a name is given out, or an application is told that it does not exist, all three members are asked (`Node::is_used`). If one has not answered within 100 ms, the records that repeat the name are read instead: the first
group's ownership records, and the name's signpost. If any of these shows it, the open waits, and the comparison mends the stores. Other names can still be created with a member down.
If all three lack a name that a live database's ownership record in the first group has, it is put back, in one write with a guard on that record. A server reads those records for this at most every 10 s.
An admin's commands, such as `list` and `info`, may still miss the name until then. What is left is in [vanished-record-spreads.md](vanished-record-spreads.md).

**Test.** `a_name_that_two_replicas_have_lost_is_neither_created_anew_nor_said_to_be_missing`, `a_name_that_every_replica_has_lost_is_put_back`.

**Cost.** One more read from each member for each creation, and for each open of a name that does not exist. While a member of the first group is down or slow, those also take up to 100 ms more, and one read for each 1,000
of that group's databases. Otherwise a server makes those reads for one of them in 10 s, and keeps the names in memory. Not measured.

**A database in another group** was still created anew, if no signpost was where its name now points, as after a group is added. Reading every group's ownership records would make each creation wait for all groups, and a signpost's group may be down.
So the first group repeats such a name in an *echo* (`echoes.rs`), and the name is put back if that leads to a live ownership record. The name's count guards the write, so it undoes no drop.
It costs a creation or a drop one more write, and a creation or the open of a missing name one more read. Servers at home in the first group add missing echoes within a minute of their start, and every hour.
The test is `a_name_that_has_vanished_is_put_back_though_its_database_is_in_another_group`.
