# Handing out exact ids out of turn

**Spacing has been deleted,** since [passing stragglers sooner](passing-sooner.md) gained more on real machines, and beside that it gained nothing. 14896ee9 has its last form, with leads of up to a second. The two rules for the intake remain.

**A line of ids now leaves vacancies on purpose, so that the writers who matter wait for few earlier ids.** In a model of two real cells, the most commits a second rise by a fifth and by a half. Ids stay exact, and validation is unchanged.

## The problem

The busiest database makes 204 / H commits a second, where H is the time for which a booking holds the busiest rows. On a cell of real machines H was 185 ms: 76 in its own two steps, 74 waiting for earlier ids, and 33 for the log.
[The line was open](bugs/robbed-holders-stop-the-line.md) there. A commit simply waits for the slowest of some fifty earlier holders, and steps have a long tail. On a later cell that wait was 81 ms while three of 20 applications' machines were robbed, and 14 while one was.

An id that has been seen can't be changed. So to wait for few, a writer must get an id that was set aside before the others took theirs. That is a vacancy, and one that nobody fills costs attempts.

## The model

`crates/sequencer/tests/promises/rows/model.rs` drives the real sequencer in virtual time, with relays, hosts that freeze, and log-normal steps. It has no processors, so a crowd costs it nothing.

    cargo test -p pagefold-sequencer figures_of_cells -- --ignored --nocapture

| case | fitted to | the model before these rules | the real cell |
| --- | --- | --- | --- |
| slow | all steps slow | 1,435 commits a second; own steps 62 ms; earlier ids 72 | 1,175 to 1,514; 76; 74 |
| uneven | three robbed machines of 20 | 1,690 at most; at 1,400, earlier ids 70 to 80 ms and 1.6% lost | 1,828; 81 and 1.6% |
| robbed | the stand-in on one machine, with 1,400 offered | 290 to 1,100 before the line was kept open | |

The steps' tails were chosen to give those waits, so the match is no independent check. Figures are means of three seeds, which differ by up to a tenth, and by more in the last case.

## What was built

**Kept places.** Under a backlog about one booking in ten holds rows that three or more wait for. For each such *awaited* writer, the others leave 1.25 places, and an awaited writer takes the earliest.
Those before it have by then had their ids for some 200 ms. A place goes to any newcomer once 1.5 holders stand behind it for each writer who waits for rows. So the rule grows with the backlog, and does nothing with fewer than eight waiters.

**Leads.** A process whose last 16 steps took 1.5 times the line's median gets ids further ahead, by six times the difference and 0.3 s at most. Quicker writers fill the gap. An awaited writer takes no lead.

**No passing behind a vacancy.** A silent holder behind such a vacancy holds nobody up yet, so it keeps its id.

| the most commits a second (the busiest rows' wait for ids, ms) | slow | uneven | robbed | uneven at 1,400: median; p99, ms |
| --- | --- | --- | --- | --- |
| neither | 1,458 (77) | 1,687 (78) | 1,140 (67) | 103; 1,030 |
| leads | 1,515 (73) | 2,094 (48) | 1,120 (62) | 85; 740 |
| kept places | 1,721 (31) | 2,261 (37) | 1,137 (59) | 111; 820 |
| both | 1,746 (25) | 2,513 (27) | 1,279 (43) | 84; 700 |
| and no passing behind a vacancy | 1,800 (27) | 2,466 (28) | 1,279 (33) | 81; 650 |

The last rule only saves attempts: 0.8 to 1.0% are lost, for 1.2 to 1.4%. With fewer writers or quicker steps nothing got worse: 60 threads on 5 resources made 434 for 423, 120 on 100 made 1,209 for 902, and 200 with steps of 2 ms made 12,757 for 12,735.

**The cost** is that the others wait longer under a backlog, so the owner's mean wait for earlier ids rises. In the case of 60 threads, the median write went from about 85 to 130 ms. And if traffic stops at once, those behind the vacancies lose an attempt.

## On a real cell

**Kept places alone gained nothing there, since the intake was the next wall.** These are single runs of 20 s with leads on, on one owner, with 8,850 transactions a second offered to its database.

| | commits a second | mean ms for earlier ids | so many wait to commit | so many wait for rows or ids | ms to be admitted |
| --- | --: | --: | --: | --: | --: |
| no kept places | 1,396 | 89 | 124 | 153 | 52 |
| kept places | 1,386 | 108 | 150 | 92 | 74 |

The lines for rows did shrink. But the intake's limit falls while 128 writers wait, and it counted commits that wait for earlier ids. So the rate could not pass 128 divided by that wait, which kept places lengthen.
I had tried not counting them and dropped it, since it gave 5% in the cases above. With that cell's longer steps (a median of 24 ms, with a sigma of 0.9) the model shows the wall:

| the model | the most commits a second | with 1,450 offered: commits; median; p99, ms |
| --- | --- | --- |
| leads only | 1,193, 1,129, 1,142 | 1,211; 1,490; 5,900 |
| with kept places | 1,441, 1,397, 1,376 | 1,366; 700; 3,200 |
| with such commits not counted | 1,233, 1,251, 1,199 | 1,334; 290; 4,400 |
| with both | 1,597, 1,545, 1,241 | 1,447; 255; 2,300 |

So the first 512 of them now don't count. The cost is a longer line for the busiest rows in overload, where the p99 doubles.

The odd run of 1,241 led to one more rule. While a line stood at a vacancy, a full intake kept out those who could have filled it. Holders were then dropped, which turned the spacing off.
Now each tick lets four more in while a vacancy is overdue. In eight runs that took the drops from 136 to none, and the worst run from 1,334 commits a second to 1,440. The mean rose by 3%, which is within the noise.

## Where it is off

Vacancies help only if any writer can fill them, and if those behind them can finish meanwhile. So a line has none if it has under eight holders, or an *upset* in 128 commits:

- A commit takes another number of ids than the last.
- A holder goes on to a second table's ids, or to a contended lock. It would get those only after the vacancies are filled.
- A holder is dropped, as when a vacancy stays empty.

Slowness is judged against the line's own writers. Against the database's, a table that only a slow process writes would have had nobody to fill its vacancies.

## What was not kept

| way | in the model |
| --- | --- |
| Passing stragglers sooner, and twice as many | 1,436 for 1,407 in the slow case, and 3.1% lost for 1.4%. The one who fills the vacancy needs a step of its own. Beside spacing it gained nothing either. |
| Passing only those who hold up an awaited writer | 1,883 for 1,830 beside kept places, which is within the noise. The rule about vacancies saves as many attempts. |
| A fixed number of places, kept for a fixed time | 1,780 to 1,840, as good as now. But the right numbers depend on the machines, and it delays writers when nobody waits. |
| Keeping places for longer (2.5 holders for each waiter), or less long (1) | 1,605, since the intake fills, and 1,695, for 1,770. |
| Calling a writer awaited if two stand right behind it in the graph of waits | It misses some, since waiters follow each other. They waited 42 ms for 25. |
| Leads for awaited writers too | 2,258 for 2,485. |
| A place for one named writer, kept when it gets its lock | Not tried. All behind it would wait for two of its steps, whereas any awaited writer can take a kept place. |
| Ids in bursts | Not tried. A burst takes as long to drain as the wait that it is meant to avoid. |

## What is left

In the slow case H is now about 60 + 27 + 33 ms. So the aim of 60 ms can't be met in the line of ids: it needs fewer or shorter steps, and a quicker log. Most of the remaining wait is for other awaited writers on slow machines.

## On one machine

These are release builds on a quiet machine, with three seeds. "After" is d023cb0e with only the scheduler's changes up to 14896ee9. Before and after ran on different hosts, and not in turn.

| | before | after | without spacing | with spacing, and more passing |
| --- | --- | --- | --- | --- |
| the stand-in's commits a second, of 880 | 263, 312, 261 | 865, 871, 870 | | |
| at 1.6 times the load, of 1,400 | 171 to 441 | 973, 949, 975 | 834, 853, 936 | 1,184, 1,172, 1,105 |
| orders a second, with rollbacks | 340, 317, 317 | 334, 351, 348 | | |
| with varying numbers of ids, as a share of its control | 0.86, 0.72, 0.77 | 0.82, 0.80, 0.87 | | |
| `bench-orders django`, with 60 processes | 89, 91, 80 | 93, 95, 98 | | |

The model also weighed [the rules for busy rows](busy-rows.md), each turned off alone, beside spacing. None of those was paired on real machines, and all were kept.

| the most commits a second | all on | strict order among ranges | nobody aside | no passing |
| --- | --: | --: | --: | --: |
| uneven | 2,513 | 1,617 | 2,091 | 2,242 |
| slow | 1,746 | 1,153 | 1,480 | 1,649 |
