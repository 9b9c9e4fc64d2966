# A record that vanished from one store spread to a second, and the sound one was erased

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
  If their logs no longer reach back, it waits for an operator.
- A copy whose source was compared just before counts as the member's own, so that restarting one machine after another does not lead to that wait.

Stopping each member that is cut off would have prevented most such copies. But a slow member is sent one too, and a stopped one can't make a majority if a second machine fails.

Until the copy is found, two members agree that the record is absent. A takeover then fails as damaged if it was a log's, and recovers by itself. For a name, see [vanished-name-is-created-anew.md](vanished-name-is-created-anew.md).

**Still open.** `cluster/vanished_record_reaches_running_third`: if the sound member is cut off but goes on running, etcd fills it as soon as the link is back, and no supervisor is asked.
A stopped one is filled likewise if the group makes over 5,000 writes between the copying of its log and its start. These cures were weighed, and not built:

- Stopping or pausing a member that is cut off loses the race when the cut is short, and such a member can't be counted on for a majority, or keep a note for a peer that restarts.
- Giving it a false address in the group keeps stores from it, but can't be undone once the group needs it for a majority.
- Keeping its old store under a second name leaves evidence. To use that, a supervisor would have to put records back, or rewind a log, after applications may have built on their absence.
- Reading every ownership record before each creation would save a name, but no other record.

**Test.** `a_record_that_vanishes_from_one_store_and_its_copy_comes_back_from_the_third`, `a_copy_does_not_outvote_the_third_where_nothing_shows_which_is_right`,
`the_last_operation_on_a_key_says_whether_an_entry_deletes_it`, `a_record_that_vanishes_from_one_store_and_its_copy_comes_back_though_the_third_is_far_behind`,
`the_only_store_that_could_show_a_lost_record_is_kept_if_no_log_reaches_back_to_it`.

**Cost.** A new file, `own-store`, in each member's folder. Supervisors have two new questions, and ask one of them every 3 s. Stores that differ are read twice more. While a supervisor of the group is of an earlier
release, the others replace no store whose checksums pass. Not measured.

If one member goes down before another's copy has been compared, its return costs a change of leader, and took 2 to 5 s after 14,000 writes. If it stays away for more than the logs hold, which is 64 MB at the least,
the group goes on with two members until an operator lets it in, **even if nothing is damaged**.
