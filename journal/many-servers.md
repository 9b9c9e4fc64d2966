# A thousand servers

## The problem

What one node costs must not grow with the number of nodes. Reading the code with 1,000 servers, 4,000 databases and
300 application processes in mind showed four places where it would. None of these was measured before it was changed.

| what | why it would grow | now |
| --- | --- | --- |
| Every server reported to the first group | That group would get 1.3 calls a second from each. | A server reports in its *home* group. |
| A server had databases of every group | It kept a lease and a log writer in each, and its commits shared no writes. | A group's databases go to its *server pool*, the servers at home there. |
| Each process looked each name up | That is 1.2 million times three reads, one of them in the first group. With that down, no new name opened. | A name picks a group, which has a copy of its entry, and a server, which remembers the answer for 10 s. |
| Every starting server wrote the list of groups | It is servers times groups. | It writes only what differs. |

**Homes** are dealt out in turn by the supervisor. A hash of the address needs no setting, but gives a group five
servers or fifteen where it should have ten. Servers that even this out among themselves need rules for moving home.
Both were dropped on paper. With under eight servers for each group, all have the first as home and serve every group.

**Names** stay in one catalog, since creating one must be exclusive however many groups are added. The copy needs no
transaction across groups, because it only leads to an ownership record, which says if the database is being dropped.

**Moving** a database costs a stall and a cold cache. A server moves one only after three heartbeats on which it used over
half a core and most of a server pool had a third less to do. The half core came from a run on separate machines, where a
rule that only compared servers made 23 moves in two minutes between servers that were mostly idle.

## Measured

`cargo run --release --example servers -- SERVERS GROUPS DATABASES`, one run each, on a shared 32-core machine. Servers
have two worker threads and 16 MB of cache, packs are in a folder, and a database has one row. Memory is a process's own,
without the program. The last column ran on 12 of the cores, and with the later rule for placing that is described below.

| servers, groups, databases | 10, 1, 40 | 10, 1, 4,000 | 100, 10, 400 | 1,000, 10, 4,000 |
| --- | --- | --- | --- | --- |
| all servers started in | 0.02 s | 0.02 s | 0.25 s | 1.4 s |
| all databases created in | 0.2 s | 7.3 s | 1.0 s | 15.9 s |
| databases on a server | 2 to 6 | 393 to 406 | 1 to 8 | 0 to 8 |
| leases | 10 | 10 | 100 | 995 |
| an idle server: calls to etcd a second | 1.35 | 1.27 | 1.56 | 1.16 |
| its CPU, ms a second | 0.52 | 0.66 | 0.59 | 0.36 |
| its memory, MB | 3.8 | 13.9 | 3.8 | 3.7 |
| its open files | 28 | 28 | 49 | 49 |
| its calls a second while its databases are read | 4.0 | 3.8 | 4.1 | 3.6 |
| the busiest group's calls a second, idle and then read | 13, 40 | 13, 38 | 17, 41 | 137, 383 |
| a tenth of the servers killed: their databases | 3 | 399 | 43 | 393 |
| the longest wait to write one | 2.3 s | 2.8 s | 2.4 s | 2.5 s |
| how many servers they went to | 3 | 8 | 30 | 119 |
| p99 of a write to the others meanwhile | 18 ms | 60 ms | 52 ms | 14 ms |

By the first two columns an idle database takes 26 KB and causes no calls. A group's load follows its server pool, so
groups have to be added along with servers.

In the second column the 399 went out in shares of 14 to 110. They were placed in one instant, and all followed the same
differences of a few databases. Differences under a sixteenth are now ignored; that column was not run again.

## Left open

- The 1,000 were processes on one machine, and nearly idle.
- A server keeps idle connections to every group that it has looked into. That grows with the groups, not the servers.
- Nothing evens out idle databases, so a new server gets only new ones, orphans, and those of busy servers.
- A successor does not fill its caches before it takes over.
