# A server joined another cluster's etcd at a reused address

**Found by** an independent test of our assumptions about stores, on 5645dc8.

**How it showed.** `--etcd` still listed a retired member, whose address had gone to another cluster. After a restart, applications read that cluster's rows and committed there.

**Cause.** The client took the first listed member that called itself the leader.

**Fix.** A list of URLs means the group that most of them lead to, by the id in etcd's answers. A route lasts only as long as the connection over which it was checked, and scans of single members check the id too. A server's clients of one group share what they know. On an etcd of your own, a minority that answers at the start counts only if its list of members has most of the URLs. Supervisors may rebuild a group from one member, so there a minority counts if no other disagrees. `doctor` names a stranger. Shared reads also told a scan of keys from one of values by nothing, and now do.

**Test.** `a_listed_address_that_leads_to_another_group_is_never_used`.

**Cost.** A server that starts behind proxies or aliases waits until most listed members answer.

**Half of the list is not enough.** A list with three retired members, or with one of two gateways down, stops a start. To accept a group that has half of the URLs was turned down: the same answers come from a stranger at the retired addresses, while ours is down.

Two more cures were weighed on paper. That all of a group's members are listed and up is true of such a stranger too. And a group's id, remembered in `--data`, is only a hash of its first
peers' URLs and its token. A stranger that is founded at the retired addresses with etcd's default token has the same.

**Since then, a restart needs no majority of URLs.** The server notes the group's id in `--data` together with the random name of its mark in the pack store, which no stranger has. A minority that shows both is
trusted, unless an address of the old list is no longer listed: the operator may then mean another cluster. The first start on a new folder still needs most of the URLs.
