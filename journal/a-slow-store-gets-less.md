# A slow store gets less work

## The problem

A short fault in an etcd group started a state that fed itself. Four scripts show it on one machine, with many small "machines" held by cgroups.
[Pacing the lookups](lookups-in-a-slow-group.md) had not been enough, since most of what servers added were probes, dials and pages of metrics.

| script | the fault | before | now |
| --- | --- | --- | --- |
| `one_election_keeps_group_down` | 60 servers, voters with a quarter of a core, the leader paused for 1 s | 39 of 40 s lost, 7 elections, 56 to 128 dials a second (load 58) | none lost, 1 election, 3 dials a second (load 44 to 61) |
| `opens_keep_restarted_server_down` | 1,000 databases, etcd 30 ms away, a restart of 3 s | 7 to 20 of 150 transactions a second for minutes, in the tester's runs | 168 a second in the first 10 s, and all taken over within 20 s (load 54) |
| `dead_group_shuts_out_other_groups_writers` | another group loses its majority | no write for 8 to 12 s, in the tester's runs | 0.1 s, and no error (load 57) |
| `robbed_group_is_kept_down_by_other_cells` | 77 servers, voters with 0.115 of a core, robbed of that for 6 s | 25 s or more lost, in the tester's runs | [see below](#the-robbed-group) |

Each figure is one run of a debug build, on 32 cores that others shared. The load is the machine's, over a minute. The first three rows were measured after the first step below, and the first two again at the end, with like results (loads of 115, and 39 to 69).

## What was built

**The funnel asks for all** (`funnel/lookout.rs`). It has one `Status` under way at its member, and rests twice as long as that took. A server's question is held there until the member's term or leader
changes, or for a second. Nobody gets an answer that was asked for before they came. The funnel reads the page of metrics once for each connection, and hands out the three lines that servers need.
Surveys, the vigil and the look at the quota all go that way. The funnel of 0.2.0 declines, and the server then asks the member as before.

**The vigil asks the funnel,** which must always name the same start of the member's process. We first took "no election" for a proof too, as with any proxy, and [that was wrong](bugs/funnel-hides-etcd-put-back.md).
It now tells a silent connection from one that has ended, and dials again only after 10 s, unless its answer is needed at once. If the funnel is silent then, [it dials the member](bugs/paused-supervisor-stops-creation.md). The figures here are from before these two fixes.

**Late is relative.** A call is late once it has taken twice as long as the slowest that was lately answered, up to 640 ms. A funnel is given up only if it is twenty times slower than its member.

**A slow process is not dialled again.** On a supervisor's machine, `TCP_USER_TIMEOUT` ends a connection whose bytes go unacknowledged for 2 s. So the probe that guessed at that can wait 15 s in place of 1.

**A search for the leader outlasts its callers.** It had died with them after 1.5 s, so one holder took 4 s to find a leader that another server had.

**Lookups have a line of their own,** of 8 places, and all other reads have 48. Reads of names are paced as those of ownership records are, and a name is remembered as soon as it is read.

**The backlog is counted by group.**

**Clients go through servers in one order** when a group's neighbours say that they wait for it, so all processes burden the same few. A `Later` still sends a client on, since that server may be cut off from etcd.

**A stall starts a lease's grace period again.** Looks that got through now and then had added up, and healthy owners lost their leases as soon as the store was back.

## The robbed group

| step | service lost | leases revoked | `Status` from servers to etcd, a second: calm, and the worst 5 s | load |
| --- | --: | --: | --- | --: |
| 0.2.0, in the tester's runs | 25 s or more | 4 | 110, 510 | |
| the funnel asks for all | 30 s, 10 s | 4, 0 | 21 to 31, 205 | 38 to 68 |
| lateness is relative, and no new dials | 11 s | 3 | 2, 68 | 76 to 103 |
| a stall starts the grace period again, and a search outlasts its callers | 1 s, 2 s | 0, 0 | 2 to 4, 48 to 76 | 53 to 98 |

Our first guess was that moving the probes to the funnel would do. It did not: the funnel shares its machine's time. In calm it took 330 questions a second, and a third of that time, since every call was over 100 ms and so "late".
And in the theft the starved funnel lost its race with the member, so servers went round it.

## A sweep of faults

The four scripts also passed on release builds of d023cb0e and bd133461, with 2 s lost at most. On 500 real machines no group fell behind, and six robbed leaders made way.

A sweep had 74 servers in three cells, 200 transactions a second, and one cell's voters held to 0.3 of a core. It made ten kinds of fault there, of 4 to 9 s, in random order. These are the servers' calls to that group during a fault,
as a multiple of those in calm. Calls to a machine that is paused or dead count too.

| fault | d023cb0e, two runs | 8d4656b2, two runs |
| --- | --- | --- |
| one follower paused; a server killed | 0.8 to 1.0 | 0.8 to 1.2 |
| two voters paused; all three | 0.8 to 1.1 | 0.7 to 1.2 |
| all left 0.02 of a core | 1.3 | 1.0; 1.5 |
| every etcd paused, and no supervisor | 1.4 | 1.3; **1.6** |
| the leader's supervisor paused | 1.4 | 1.2; 1.5 |
| the leader paused | 1.3; **1.7** | 1.4; **1.8** |
| the leader and a follower left 0.06 of a core, for twice as long | 1.5; **1.8** | 1.5; **2.3** |
| the leader killed, and a follower left 0.08 | **2.9; 4.3** | **1.7; 2.2** |

**So the bound of 1.5 is missed for four kinds.** The excess is mostly questions that funnels hold. In the robbed groups etcd itself got about as many calls as in calm, or fewer. No run lost a commit or read a stale one.
With d023cb0e service was normal within 2.5 s of each fault's end. The later runs were of a debug build, at a load of up to 160, and seven of their twenty faults were followed by dips 3 to 16 s later.
Run side by side at such a load, bd133461 had those dips too, and so did a calm spell. So they are probably the machine's, but no quiet run has shown that.

- **Kept:** a member that is down is asked ever less often. Its refused dials fell from 460 to 1,250 a second to about 250.
- **Failed:** having followers' funnels hold a question for 5 s (8e1928d3). It saved none, since each late call starts a survey of its own.
- **Not built: one budget for all calls and dials.** Half of the excess is the signs of life by which a server keeps its route and its funnel. A budget that withheld those would end both, and so cause searches and direct calls.
  And a server of another cell makes about one call a second in calm, but needs three to find a leader. A survey that outlasts its calls should do better.

## What is left

- Each source of calls has its own bound. Without funnels, that is with your own etcd or under eight servers, only the last four changes and the vigil's pause apply.
- A server's four clients of a group each search for the leader, and each learns by itself how slow the group is.
- A watcher's look writes the lease's key, so it clashes with the renewal in the funnel, and a crowd of them is sent to etcd itself. Looks at one lease could be merged.
- Servers of other cells read a group's mark every 3 s: some 40 merged reads a second here.
- The four scripts and the sweep need cgroups and several GB, and are not in the suite.
