# Silent replicas confirmed that a key was absent

**Found by** an independent test of replicas, on 5645dc8.

**How it showed.** A log's last record, or a name, had vanished from one etcd member, and a server could reach only that member. It overwrote an acknowledged commit, or created the name again, empty.

**Cause.** That a key is missing needs a second replica's word. But the check passed whenever nobody disputed it.

**Fix.** If any listed member is silent, two must agree. The exception is a group whose own list has one voter, as in a rebuild. Behind a single URL nothing can be compared, as before.

That alone failed `a_dead_machine_is_replaced_at_a_new_address_while_commits_go_on`: a server that had not been restarted knew only one of the two live members. A second opinion may now come from any voter that the group lists.

**Test.** `a_key_is_absent_only_if_two_replicas_say_so`.

**Cost.** A server that reaches one member of three takes nothing over and creates nothing.
