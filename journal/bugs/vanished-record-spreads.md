# A record that vanished from one store spread to a second, and the sound one was erased

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** `cluster/vanished_record_spreads`: a log's last record vanished whole from the leader's store. A member that had been cut off was sent that
store, the two outvoted the third, and an acknowledged commit was gone. In `cluster/vanished_record_reaches_all_three` the third was off while that
copy was made, and was filled from those two when it came back.

**Cause.** No checksum shows a missing record, so the comparison went by votes, and counted a copy as a second witness. etcd fills a running member without asking anyone.

**Fix.** The comparison (`etcd/comparison.rs`) goes by checksums, then by records, and only then by votes.

- If one store lacks a record of the other's, or has an older value, and the other lacks nothing, the fuller one is right. That does not hold if a member's log shows that the key
  was deleted, since a deletion is a record too until it is compacted. The same rule picks the source for a member that must be filled.
- A store that was sent to a member does not vote until all three have agreed (`etcd/origin.rs`). If nothing else tells, none is erased, and `status` fails.
- All three are compared within seconds of such a copy, and no longer only every ten minutes.
- While one of the other two has such a copy, a stopped member that is far behind keeps its store (`etcd/refill.rs`). Its supervisor copies the entries that it missed from
  their logs on disk, and has the lead change hands, since the old leader would send its store without asking. It then starts, and all three can be compared.
  If their logs no longer reach back, it is filled after all, and its supervisor warns. To wait for an operator there was tried: two outages in a row, with nothing damaged, then left the group with two members.
- A copy whose source was compared just before counts as the member's own, so that restarting one machine after another needs none of that.

Stopping each member that is cut off would have prevented most such copies. But a slow member is sent one too, and a stopped one can't make a majority if a second machine fails.

Until the copy is found, two members agree that the record is absent. A takeover then fails as damaged if it was a log's, and recovers by itself. For a name, see [vanished-name-is-created-anew.md](vanished-name-is-created-anew.md).

**What that left**, which [kept stores](../kept-stores.md) now cure for commits. It takes a damaged disk and outages of both other machines. `cluster/vanished_record_reaches_running_third`: if the sound member is cut off but goes on running, etcd fills it as soon as
the link is back, and no supervisor is asked. A stopped one is filled likewise if no log reaches back to it, or the group makes over 5,000 writes between the copying of its log and its start.

A name that all three have lost is put back from its ownership record, if that is in the first group. That saves no other record: the script takes a log's last one, and the database fails with "the log lacks version 3".

These were weighed, and not built:

- Stopping or pausing a member that is cut off loses the race when the cut is short, and such a member can't be counted on for a majority, or keep a note for a peer that restarts.
- Giving it a false address in the group keeps stores from it, but can't be undone once the group needs it for a majority.
- Keeping its old store under a second name leaves evidence. To use that, a supervisor would have to put records back, or rewind a log, after applications may have built on their absence.
- Comparing the two that run while the third is away would show the damage. But the damaged one could then only be stopped, and the group with it.

**Test.** `a_record_that_vanishes_from_one_store_and_its_copy_comes_back_from_the_third`, `a_copy_does_not_outvote_the_third_where_nothing_shows_which_is_right`,
`the_last_operation_on_a_key_says_whether_an_entry_deletes_it`, `a_record_that_vanishes_from_one_store_and_its_copy_comes_back_though_the_third_is_far_behind`,
`two_long_outages_in_a_row_need_no_operator`.

**Cost.** A new file, `own-store`, in each member's folder. Supervisors have two new questions, and ask one of them every 3 s. Stores that differ are read twice more. While a supervisor of the group is of an earlier
release, the others replace no store whose checksums pass. Not measured.

If one member goes down before another's copy has been compared, its return costs a change of leader, and took 2 to 5 s after 14,000 writes.
