# Two clocks date each commit

## The problem

[The rules on steps](doubtful-times.md) use only a server's own readings, and that entry proves five cases that no such rule can tell from a right clock. In each, `at=` gave a wrong
answer with no error: a date that is wrong for a whole boot, one that stays wrong, one that is a second off, a slow clock of two, and a correction that a follower hears of too late.
In all five the writer's clock was right, and nobody asked it.

## The rule

An answer is wrong only if its time lies between some commit's date and the moment at which that was made. So a commit carries its writer's date, and the times between the two clocks
are *disputed* if they are over 500 ms apart, unless a third machine has *confirmed* the owner's date to 250 ms. `history/src/witness` decides that with no I/O.

The writer sends its date with the least that the owner's stopwatch can show, which it already knows for the commit's expiry. That gives an interval for its clock at the moment of the stamp.
A pause only widens the interval, so right clocks never disagree. No round trip is added, and nothing depends on whose socket brings the commit.

| option | why not |
| --- | --- |
| Refuse whenever the two disagree, for good | In a model with only writers wrong, it refused 13,980 of 200,000 times that are all answered rightly without it. Any token could bar history. |
| Refuse only if a second machine sides with the writer | A lone server with one application would stay as wrong as it was. |
| Let the servers' majority bear the owner out | It tolerates 2 s, so it would bear out the clock that is a second off. It is used only against a writer that is over a minute off. Servers instead watch each other's reports 20 times a second, for up to 5 s in two minutes, until two have confirmed them. |
| Measure the date against the uptime | NTP slews that along with the date. An owner that was slewed back would seem to have been right all along. The unadjusted count is used, with a drift of one part in 10,000. |
| Trust a confirmation for as long as the date keeps its course | A paused virtual machine keeps its course, and is behind. So a confirmation speaks for later commits only for a while, and ends when its machine disagrees. The objections that it had outweighed then count after all. |
| Trust only confirmations from after the commit | Sound, but one bad application server would cause a write and a brief refusal for each of its commits. |
| Put disputes among the `misdated` intervals | A follower keeps those for good. Disputes are a list of their own, which a follower replaces with its source's. |

None of those was built. They were rejected by argument, or by that model.

**A wrong guess.** At first an outweighed objection counted as soon as its confirmation had been replaced. `common_step_is_overruled`, whose writer stays behind while all servers step together, then had
222 of 300 times refused. A writer that is contradicted both before and after its commit is now dismissed, whatever the date did in between.

**A second one.** The sweep was to show that no liar bars a time amid such steps, and found 838 of 100,000 barred. Those lies had the size of the next step. That is just what a right writer of a frozen owner
says, so the refusal has to stay. With steps of 3 to 6 s there were still 13, from a lie of over 8 s that a pause had brought down to the step's 3.7 s. The sweep's steps are now of 20 to 60 s.

## The sweep

`witness/sweep.rs` makes 500 histories of 1,000 s for each row, with errors of a second to a year, oscillators up to 90 ppm off, a pause of up to 5 s on 2% of commits, and a failover on 1%. It asks for 100,000 times.
It runs this rule alone, without `steps.rs`, and its servers compare their clocks at once. An answer is wrong if it misses by over 550 ms plus its commit's pause. In each row, up to 10 more miss by less than such a pause.

| wrong | servers, writers | wrong without the rule | wrong | refused | refused, though right |
| --- | --- | --- | --- | --- | --- |
| nobody | each of the four | 0 | 0 | 0 | 0 |
| owners | 1, 1 | 38,810 | 0 | 39,269 | 460 |
| owners | 3, 3 | 40,900 | 0 | 41,322 | 424 |
| an owner or a writer | 1, 1 | 23,772 | 0 | 24,509 | 738 |
| an owner or a writer | 3, 3 | 20,862 | 0 | 21,079 | 219 |
| writers | 1, 1 | 0 | 0 | 1,415 | 1,415 |
| writers | 1, 3, or 2, 1, or 3, 3 | 0 | 0 | 0 | 0 |
| writers that name any date and machine | 1, 3 | 0 | 0 | 1,408 | 1,408 |
| the same | 2, 1, or 3, 3 | 0 | 0 | 0 | 0 |
| owners that are frozen with their oscillator | 1, 1 | 24,702 | 0 | 25,273 | 571 |
| the same | 3, 3 | 25,459 | 1,602 | 24,645 | 792 |
| an owner and a writer at once | 1, 1 | 38,410 | 6,130 | 34,741 | 2,468 |
| the same | 3, 3 | 40,919 | 595 | 42,126 | 1,804 |

The last three rows were what was left. A frozen owner with several writers believed their earlier confirmations until both were retracted, and forgot what they outweighed if it failed first.
That has [since been cured](#a-frozen-owner).

## Cost

A commit has about 22 bytes more. The clock readings and the judgement on both sides took 393 to 410 ns of processor time, in three loops of a million on a test build. A whole commit was not timed.
While a dispute grows, the log gets the list twice a second. The list has at most 32 entries, and the closest are joined.

## What stays

No case of `steps.rs` could be deleted. Each is the only guard for a commit with no witness: one from an extension of 0.1.0, or from the owner's own machine.

**A backup made in a wrong boot** (`copy_answers_by_date_of_wrong_boot`) is an assumption. The server and the backup's machine are a year ahead together, and nobody commits meanwhile. So no third clock is ever read, and the
backup has the very bytes of one made after a year's outage, which must answer. It deletes nothing, and the next backup under a right clock replaces it.

A client can confirm a wrong date by lying, for all databases of its server. That takes the protection away, and does no more. Counting only a database's own writers would leave a quiet tenant with no third machine.

## Tried independently

### A frozen owner

The fault was wider than the sweep showed. It needed no failover: on a lone server, one writer confirmed the date, the other clocks moved on by 8 s, and a second writer committed. `at=` showed that commit
6 s early, before and after a restart. And the sweep's servers compared their clocks as they thawed. If a commit comes first, two servers with one writer gave 1,086 wrong answers too.

**A frozen machine is always behind.** So an earlier confirmation still outweighs a writer that is behind, but one that is ahead gets a *provisional* dispute. That is stored in its commit's own log write, and only a
later confirmation ends it. The owner asks the other servers for one at once, and `at=` waits for that, for up to 20 s. After a failover the dispute is dropped if the writer's date has still not come.

| wrong answers in 100,000 under a frozen owner | 1 server, 3 writers | 3 servers, 3 writers |
| --- | --- | --- |
| before | 1,187 | 1,602 |
| with provisional disputes | 115 | not run |
| and with no dismissal by a later course that is at or beyond a fast writer's | 0 | 0 |

The 115 came from dismissing a writer that is contradicted before and after. A lead is only a lower bound, so the corrected date contradicted a right writer whose commit had been held up.
With 40 times the histories, up to 7 in 4,000,000 were left. That was the model's fault: a slow oscillator's count went back over a freeze. Without that, all eight rows have none.

**What it costs**, in times of 100,000 that are refused though right:

| wrong | servers, writers | before | after |
| --- | --- | --- | --- |
| nobody | each of the four | 0 | 0 |
| writers, or liars; the owner is answered before it fails | 2, 1, or 3, 3 | 0 | 0 |
| writers; the owner fails straight after a commit | 3, 3 | 0 | 4 |
| liars; the same | 3, 3 | 0 | 32 |
| writers | 1, 3 | 0 | 4 |
| liars | 1, 3 | 1,408 | 2,203 |

No rule can spare the third row, since a frozen owner that failed would have left the same records. There is no further write for a commit, but a fast writer's log writes can each carry the list, and its
server watches the reports for as long as it writes. Neither was timed. An idle database stores the end of a dispute only at its next `at=` or round of upkeep, which can be a minute away.

Keeping the provisional dispute unseen until a failover was not built: it gives the wrong answer above in the meantime.

### A commit from before the freeze

A commit that was sent just before a freeze agrees with the frozen date. If it was heard after one that was sent during the freeze, it ended that one's dispute. "Later" had meant heard later, and has to mean *read* later.

| option | what came of it |
| --- | --- |
| Go by the writer's lower bound for the stopwatch. | The writer adds its own elapsed time to that, so across a freeze it is too high. |
| Count a confirmation only if its snapshot has the disputed commit. | It needs no new field. But a commit that is sent after the thaw, and held up for as long as the freeze lasted, still agrees with the date. |
| **Send the reading that the writer had been told.** | Chosen, and the only one built. If that is from after the disputed commit, so is all that the interval rests on. It is about three bytes. |

A server's report counts from the look before the one that found it. A relay gives no later reading than it has itself heard from the owner.

A fast writer that never pauses always has a commit later than any reading, so its dispute would never end. A confirmation therefore also cuts off the part of a dispute that it does come after.
The cost is that a right writer on an old link may take 5 s longer to overturn a fast one, since that is how often it gets a reading.

The sweep now has such a commit after each freeze. A lone server with one writer gave 3,151 wrong answers in 100,000 without the rule, and all eight rows give none with it. Liars on a lone server bar 2,320 times, where they had barred 2,203.
No real machine was frozen for this.

### The changed tests

The sweep's common steps had been given a size that no lie has, which left out the hard case. They have the lies' sizes again: the old rule bars 521 and 523 times there, and the new one none, once servers answer when asked.
The two scripts whose first writer now shares the server's shifted date are as strict as before. Each plays a past in which all clocks were right, and its verdict is unchanged.

### Real processes

Three servers on etcd took about 550 commits in each run, from a right writer and one other, with 11 to 13 kills and pauses. Then 160 to 196 times were opened.

| the other writer | wrong | refused afterwards | refused during the faults |
| --- | --- | --- | --- |
| right | 0 | 0 | 0 of 13 |
| 2 s behind | 0 | 0 | 0 of 14 |
| 2 s ahead | 0 | 0 | 0 of 12 |
| an hour ahead | 0 | 0 | 2 of 13 |

The two refusals are a cost of the cure: the old rule had none in such a run. With no faults and a writer 2 s ahead, a follower answered 150 of 150 rightly. A cluster of 0.1.0 was upgraded one machine at a time, with one step back, under old and new extensions with right and wrong clocks:
all 28 commits opened by their times, and `trust-dates` was refused until the end. It was also refused to a read token, a write token and an admin of another scope.
A server that is alone in its pool hears from no other server, so it is as a lone one.
