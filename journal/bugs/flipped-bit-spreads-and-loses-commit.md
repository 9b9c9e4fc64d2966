# One flipped bit spread to a second member, and the sound one was erased

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/flipped_bit_spreads_and_loses_commit`: a bit flipped in the key of a log's last record, in the leader's store. A member that lagged was sent
that store, the two outvoted the third, and an acknowledged commit was gone with no error.

**Cause.** Nothing checked a store before it was copied, the comparison went by votes alone, and a takeover did not know where the log should end.

**Fix.** Before a member starts that must be sent a whole store, the other two are compared (`etcd/refill.rs`). If they differ, the one whose values pass their
checksums is made the leader. If that does not tell, the member waits. The comparison of all three also goes by checksums first, so two stores with the same damage are
replaced in turn, as when the copy was sent to a member that was only cut off. It now works on an idle group too. Last, a takeover fails as damaged if the record that `head` names is neither in the log nor folded.

Damage that no checksum shows has [its own entry](vanished-record-spreads.md).

**Test.** `a_member_is_not_filled_from_a_leader_with_a_flipped_bit`, `two_members_with_the_same_damage_do_not_outvote_the_sound_one`,
`a_log_that_has_lost_its_last_record_is_damaged_and_not_merely_shorter`.

**Cost.** One to three more reads at a takeover. A member that must be filled first waits for the others to read their stores. Supervisors have two new questions, and
do without them where a peer is older, unless a link is broken too. Not measured.
