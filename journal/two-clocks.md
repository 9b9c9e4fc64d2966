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

The last three rows are what is left. A frozen owner with several writers believes their earlier confirmations until both are retracted, and forgets what they outweighed if it fails first.
`steps.rs` still refuses those times if the date is put right in that boot.

## Cost

A commit has about 22 bytes more. The clock readings and the judgement on both sides took 393 to 410 ns of processor time, in three loops of a million on a test build. A whole commit was not timed.
While a dispute grows, the log gets the list twice a second. The list has at most 32 entries, and the closest are joined.

## What stays

No case of `steps.rs` could be deleted. Each is the only guard for a commit with no witness: one from an extension of 0.1.0, or from the owner's own machine.

**A backup made in a wrong boot** (`copy_answers_by_date_of_wrong_boot`) is an assumption. The server and the backup's machine are a year ahead together, and nobody commits meanwhile. So no third clock is ever read, and the
backup has the very bytes of one made after a year's outage, which must answer. It deletes nothing, and the next backup under a right clock replaces it.

A client can confirm a wrong date by lying, for all databases of its server. That takes the protection away, and does no more. Counting only a database's own writers would leave a quiet tenant with no third machine.
