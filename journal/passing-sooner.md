# Passing stragglers sooner

**While writers queue for rows, a holder of an exact id now loses it after some 25 ms of silence, and so do its next two attempts.** On a cell of real machines that raised the most commits a second by a fifth to three quarters.
With it 500 machines carried their busiest database. It replaces [spacing](spacing-of-ids.md).

## The problem

On [500 machines](the-second-large-run.md) the busiest database made 1,030 to 1,200 commits a second, of the 1,500 that it needs. Its owner, relays and log had time to spare, but a commit waited over 130 ms for earlier ids, with or without spacing.
Eleven of 150 application machines lost a fifth or more of their time. So some 50 holders a second might freeze, and the budget passed 19.

The old rule also had three ways to wait for long. Its time limit grew to 800 ms as the budget ran out. One straggler in four was given 250 ms for a heartbeat. And no retry was passed, though it comes from the machine that has just frozen.

## The trial

Restarting servers for each setting had drowned every difference in the noise of hosts. So a build read its settings from a file each second, and they took turns every 7 or 8 s within one overloaded run. It also counted who was first in the line.
The cell had 22 storage machines and 20 for applications, with 300 processes of 8 threads. Beside the hosts' theft, two application machines were stopped for 35% of the time, in bursts of about 50 ms. Each figure is the mean of 9 to 19 seconds.

"Hasty" is a budget of one in 12, a time limit of 25 ms that doubles with each loss, two retries passed too, and no time for heartbeats.

| commits a second | first run | second | third |
| --- | --: | --: | --: |
| the old rule, with spacing | 1,842 | 1,363 | 1,401 |
| the old rule, without | 1,651 | | |
| only the larger budget and the shorter limit, with spacing | 1,693 | | |
| hasty, with spacing | 2,116 | 1,788 | |
| hasty, with leads alone | | 1,791 | |
| hasty, and one freeze gives a process a long lead | 1,927 | | |
| **hasty, without spacing** | **2,236** | **1,827** | **2,462** |
| that, but no retry is passed | | | 1,683 |
| that, but only one retry | | | 1,906 |
| that, but one in 16 gets one more tick | | | 2,098 |
| that, but one in 16 gets 250 ms, and so does any that has sent a heartbeat | | | 1,821 |
| a budget of one in 24 and 35 to 40 ms, with leads | 1,768 | 1,452 | |
| one in 8 and 20 ms, with spacing | | 1,745 | |

One more tick should cost nothing, so that row shows the noise: about a seventh. The log's write took 24 to 150 ms in the first run. Hasty passed 120 to 156 holders a second, which is 6% of the commits.

**No single change was enough.** A stall costs as long as it lasts, however rare it is, so each exception that is left takes the place of the others.

## What was built

- The hasty rule applies only while eight or more wait for rows. Otherwise a stall delays some commits and costs no rate.
- The time limit is at least twice the median silence, so that an application whose steps are all slow is not passed again and again. That was not in the trial.
- A slow writer must still get through. Its fourth attempt is never passed. A retry on a new connection does not say that it is one. So a process is treated as in calm once four of its writers have been passed and not heard of again,
  and so is a process that has not yet committed. [The first form](bugs/slow-retries-on-new-connections-starve.md) of that let such a writer starve.
- While 128 or more stand in line, a writer has the database to itself after eight losses, and not four. It first waits for all who are inside, which takes seconds. In the model one run in six fell from 2,300 commits a second
  to between 350 and 1,200 for that, and the fleet's trace showed that wait too. Discounting only the losses to haste, or those by silence, did not cure it. This came after the runs on 500 machines.

`beside_a_backlog_even_retries_are_passed_but_a_slow_writer_still_gets_through` tests those.

## What speaks against it

**The model disagrees.** With ten of 150 machines steadily 15 times slower, it makes 920 to 1,240 commits a second with this rule, and over 2,100 with spacing. Passing can't cure a machine whose every step is slow.
But the model had promised half as much again from spacing on real machines, which gave 4 to 17% on the fleet. A trial of both on the fleet was spoiled by a jammed pack store: in its one calm stretch the old rule with spacing made 1,700 to 2,000, and this one
1,500 to 1,700 while it worked off the backlog. Lines with leads also grew to thousands of places after a surge. If steadily slow machines prove to be the usual case, 14896ee9 is the place to begin.

## A vacancy must not raise the intake

Newcomers were let in while any line had a vacancy, four in each tick, and the limit stayed where that had put it. With this much passing there nearly always is one. After a surge on the fleet 8,000 writers were inside, and the rate fell to a few hundred.
Now the room lasts for one tick, and only while a line stands at its vacancy. `a_vacancy_in_a_line_of_ids_lets_newcomers_in` has that case. Leads and a writer that took the whole database had a part in that surge too, and it has not been repeated.

## On one machine, beside 0.2.0

These are 67125d3 and 4d0e3eee, built with `cargo build --release`, in three runs each and in turn, on a quiet machine of 32 cores.

| | 0.2.0 | now |
| --- | --- | --- |
| the stand-in `load/robbed_holders_stop_the_line`: commits a second, of 879 | 252 to 337 | 862 to 875 |
| its writes' p99 as the theft ends, s | 16 to 19 | 0.5 to 1.3 |
| at 1.6 times the load, of 1,406 | 341 to 429 | 1,388 to 1,422 |
| that p99, which the script wants under 4 s | 18 to 19 | **5.2, 4.1,** 1.0 |
| varying numbers of ids | 3,130 to 3,749 | 3,056 to 3,760 |
| orders with rollbacks | 330 to 346 | 320 to 348 |
| `hot`, with 200 processes | 10,607, 10,344, 10,594 | **10,455, 9,860, 9,679** |
| the same with `AUTOINCREMENT` | 8,603, 8,773, 8,412 | **8,249, 7,128, 8,053** |
| a lone writer | 107, 106, 95 | **100, 95, 90** |

The stand-in's calm tail was cut from 12 s to 4. **`hot` was slower in all nine pairs, by 7 to 10% at the median, and we have not found why.** The newer build's runs also waited longer for their host.
d023cb0e had been no slower than 0.2.0, on a busy host. A lone writer meets none of the scheduler's rules, so look first at the client's and the log's changes since then.

`scripts/bench-shapes` ran beside those. Writers [beside readers](readers-and-writers.md) made 1.8 to 19 times as many commits in six shapes, and the ranges of the other four overlapped.
