# A record that vanished from one store spread to a second, and the sound one was erased

**How it showed.** `cluster/vanished_record_spreads`: a log's last record vanished whole from the leader's store. A member that had been cut off was sent that
store, the two outvoted the third, and an acknowledged commit was gone.

**Cause.** No checksum shows a missing record, so the comparison went by votes, and counted a copy as a second witness. etcd fills a running member without asking anyone.

**Fix.** The comparison (`etcd/comparison.rs`) goes by checksums, then by records, and only then by votes.

- If one store lacks a record of the other's, or has an older value, and the other lacks nothing, the fuller one is right. That does not hold if a member's log shows that the key
  was deleted, since a deletion is a record too until it is compacted. The same rule picks the source for a member that must be filled.
- A store that was sent to a member does not vote until all three have agreed (`etcd/origin.rs`). If nothing else tells, none is erased, and `status` fails.
- All three are compared within seconds of such a copy, and no longer only every ten minutes.

Stopping each member that is cut off would have prevented most such copies. But a slow member is sent one too, and a stopped one can't make a majority if a second machine fails.

Until the copy is found, two members agree that the record is absent. A takeover then fails as damaged if it was a log's, and recovers by itself. For a name, see [vanished-name-is-created-anew.md](vanished-name-is-created-anew.md).

**Still open.** `cluster/vanished_record_reaches_all_three`: the sound member must be there to be compared. If it goes away just after the copy, for so long that it must itself be filled from those two, nothing is left
that shows the record. Refusing to fill a member from a store and its unchecked copy would keep it out for ever, also where nothing is damaged, since only running members can be compared. Reading every ownership record
before each creation would save a name, but no other record, and would make creation slower with each database.

**Test.** `a_record_that_vanishes_from_one_store_and_its_copy_comes_back_from_the_third`, `a_copy_does_not_outvote_the_third_where_nothing_shows_which_is_right`,
`the_last_operation_on_a_key_says_whether_an_entry_deletes_it`.

**Cost.** A new file, `own-store`, in each member's folder. Supervisors have two new questions, and ask one of them every 3 s. Stores that differ are read twice more. While a supervisor of the group is of an earlier
release, the others replace no store whose checksums pass. Not measured.
