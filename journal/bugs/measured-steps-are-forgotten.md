# `at=` answered by dates that were known to be wrong

**Found by** an independent tester who recorded clients' requests under wrong clocks.

| how it showed | cause | fix | test in `backups/` |
| --- | --- | --- | --- |
| A date stepped back by 8 s, and the machine was later rebooted. `at=` showed later commits. | Only a measured step forward put those commits in doubt. | Leaving that steady clock does too, unless drift, an earlier step or a majority explains the step. | `failover_from_slow_clock_shows_later_commits` |
| The same for a database that was created after such a step, once that was taken back. | A new database knew of no earlier step. | It starts with how far its server's date has gone back. | `database_made_under_slow_clock_shows_later_commits` |
| A lead of 40 s was slewed away. `at=` gave old states. | Sixteen small steps pushed the first off the list. | Small steps of one direction are added up instead. | `slewed_clock_gives_old_state` |
| A follower answered for a time that its source refused. | It got only the doubts that the source's manifest had. | A batch has those of all its commits. | `follower_answers_doubtful_time` |

**Cost.** More times are refused for good: after a large step back that nothing explains, all up to the next reboot or move, though that step may have put the clock right.
A step *forward* gets no such doubt, since each pause of a virtual machine is one.
