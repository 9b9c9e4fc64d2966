# A damaged page in one etcd member's store was copied to a second, and both crashed

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** After bits were flipped in one store, two members crashed with bbolt's "page already freed", and the group stayed down. It can be repeated by changing the number in the header of one leaf
in the leader's store, while another member is so far behind that it is sent that store.

**Cause.** The comparison looks only at keys and values. etcd meets a wrong page number, or a wrong key in a branch, only when it next changes that page, and it sends the file as it is. Every member makes the same changes.

**Fix.** Before each start the supervisor walks the store's tree (`etcd/structure.rs`). Each page must have its own number and one parent, and its keys must be in order and agree with that parent's.
A store that fails is treated as one on which etcd has crashed: the other two copy what they lack from its log, and it joins them as a new member. An override still starts it.

**Still open, rank 2**, since it takes a damaged disk and a second machine that must be filled. `cluster/damaged_page_reaches_second_member`: damage that comes while the member runs is found only at its next start.
A walk of a running store meets pages that are being used again, so it can only suspect. And once there are two such stores, they must be replaced one at a time and both from the third, which supervisors have no question to agree on.

**Tried, and taken out.** A member that was sent a store walked it, and had etcd defragment it if it seemed damaged, which writes it anew from its records. In one of two runs that left a sound copy. In the other,
etcd 3.4.23 exited 0.7 s into it, and came back with a store whose keys or values differed from the other two's, which ran until the comparison found it. The cause was not found. A store that may answer wrongly is worse than a wait.

**Test.** `a_store_with_sound_records_and_a_damaged_page_is_replaced_before_it_runs`, and `a_store_whose_root_lies_beyond_any_file_is_broken_though_its_checksum_is_right`, since the walk at first trusted the store's count of pages, and could overflow.

**Cost.** Each start reads every key in the store once more: 3 to 6 s for 1 GiB with 1.8 million keys, in memory on a busy machine, and 10 ms for 28 MB. A member with such a store no longer makes a majority with one other.
