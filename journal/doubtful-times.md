# A doubtful time is refused

The cases that this entry leaves open were later closed by [a second clock](two-clocks.md).

## The problem

Four known issues came from taking one machine's date at its word. In the worst, `read_in_glitch_drags_commits`, a lone server's date was a year ahead
for one commit or one read. Every later commit was then dated a year ahead, and `at=` the true time gave 5 rows of 10, with no error. The other three refused
versions as expired that were inside the window.

## The wrong answer

Commit times must rise, and a time that was answered must never get another answer. So the later commits can't have their true dates
([the earlier entry](bugs/clock-glitch-misdates-idle-databases.md) has the argument). What is left is to refuse.

A commit that exists was made before now. So if the newest is dated over five minutes after the present, the owner knows that its dates don't say what
was newest when. It notes the interval in the manifest, since nothing would show it once the wrong date has come, and refuses `at=` inside it for good.

| choice | why |
| --- | --- |
| The present is the date, or the time that collection has counted if that is later. | With the date alone, a clock that was a week behind for a moment would cost a week of `at=` for good. |
| A date before 2026 notes nothing. | A lone server's count lacks its downtime, and a flat battery would put all of that in doubt. |
| The interval starts where this owner saw the date jump, or else at the last sound commit. | A database that had been idle for weeks would otherwise lose those too. |
| A commit's own date still opens it. | `at=` the result of `PRAGMA pagefold_time` is how programs name a commit. |
| The limit is five minutes. | It is the step that the other rules already take at its word. Below it, a commit's time is as true as the clock. |

A rule with no stored note was the first idea: refuse while a commit is dated in the future. It gives the wrong answer again as soon as that date has come.

**Not cured:** `copy_answers_by_wrong_date`. A backup of a lone server that restarted with its date a year ahead, made by a machine with that date too, has the very bytes of
a backup after a year's downtime. A copy that refused the times in one would refuse them in the other, which is every backup of an idle database after a night's shutdown.

**An independent check found a wrong answer that was left.** A date was an hour ahead for four hours. When it was put right, the dates of the first three hours' commits had come, so those
passed for sound, and `at=` gave a state that was an hour old. If the date is back where it was before its jumps, the interval now starts where the owner saw the first of them.

**A jump that the owner did not see,** as at a restart, still gave that wrong answer. So did one that it saw, if the database was idle for longer than the lead before the date was put right.
Either way the date gains on collection's count, so the manifest now keeps each gain of over five minutes as a *leap* (`history/src/leaps.rs`). A downtime is one too, and by itself puts nothing in doubt. When the
date goes back by over five minutes, the last leap that is large enough is taken for the error, and `at=` is refused from there to the newest commit.

To blame the first such leap would need no guess. But on a server that is shut down each night, a date that was wrong for one commit would then cost `at=` for the whole window.
The price of the rule as it is: if a lone server's date goes wrongly back, by less than an earlier downtime, the times since that downtime are refused for good.

**Not cured:** `unseen_wrong_date_gives_old_state`. If the date is put right during an outage that is longer than its lead, no server sees it go back. Every reading of both clocks is then the same as with a right date
and two outages of other lengths. Only a refusal of all times after any downtime would cover it. The same holds for a date that was wrong before the database was made: its correction looks like a clock that falls behind.

## The false refusals

The plan was to refuse a time as expired only by collection's clock. That was not built. On one machine that clock loses every downtime, and up to 10 s at each restart of a
server, so expired times would open after ordinary restarts, where promise 4 says that they are refused.

Instead a server keeps one more fact: its date at its start, counted on by the steady clock.

- The window goes by the earlier of that and the date. So a jump ahead refuses nothing, and neither does a slow date that is put right.
- The latest that it may be includes that count, up to a minute past the date. So what is committed after a small jump back is kept for longer, though no other machine shows the jump.
- Other machines' word is up to 30 s old. If it is ahead of the date all the same, those 30 s are added.

`slow_clock_refuses_window` refused a version after 35.2 to 38.5 s of a window of 40, and now does after 40.0. A server that *starts* with a date that is ahead still refuses up to
five minutes of the oldest part until two other machines overrule it or it is put right, since that looks just like downtime. Nothing is deleted.

The tests are the last nine in `crates/history/tests/promises/time.rs`.

An independent check read `leaps.rs`, and found no restart or change of owner that puts a time in doubt while the dates are right. It has one cost: while a lone server's date leads by its downtimes, each manifest differs in its last look, so a fold stores both copies of its checkpoint.

## The fault check did not know this refusal

`pagefold-audit run --seed 4702 --seconds 300 --only Server,AllServers,Clients` reported 20 errors from a healthy cluster. Each was this refusal.

The first guess was that one server had restarted with its clock ahead, and that the other two had failed to overrule it. The record says otherwise. That fault came two minutes
earlier, and its lead of 120 s is under the limit. All four databases' intervals begin within 70 ms of `AllServers:ClockForward`, which put every clock 600 s ahead, and all 20 times lie inside them.
No machine was left to overrule the date, so promise 4 asks for the refusal, and the checker was wrong.

To add the refusal's words to the accepted reasons would have excused it everywhere. The checker instead takes the interval from its own record of that one fault, and not from the error's text.
It still objects to a refusal after any other fault, of a time outside the interval, of a commit's own time, and of a version.

An independent check compared that rule with promise 4, and checked the same record again: every promise is kept. While a fault or the recovery from it is under way, the checker
accepts any refusal to open, as it always has, and so this one too.

## One rule for every step

Independent tests then found wrong answers after a lead of two minutes, and after a date that was behind by any amount (K15, K16, K18). The three mechanisms above each
had the limit of five minutes and one direction. `history/src/steps.rs` replaces them.

A database keeps the date's *course*: the date less the machine's uptime, with the boot's id. Any change of over a second is a *measured* step, also across a restart of the
server, and an outage within one boot is no step at all. Across a reboot or a move only the old estimate is left. The state goes into the log with the first commit after each
change, so a crash loses no doubt.

| what is seen | what is refused | until |
| --- | --- | --- |
| The date returns to an earlier course. | The true times and the dates of the commits in between. Nothing, if there were none. | for good |
| A step forward | The times that it skipped, unless it is the first setting after a boot | it is taken back |
| A step back | The commits since the last step or outage that explains it. If none does, all of a lone server's. | it is taken back |
| A step that drift explains: 5 s and one part in 10,000 | The times that it repeated | it is taken back |

- **Only lowering the limit to a second** was the first idea. Then `ntpdate` taking off two seconds is blamed on the last outage, and costs weeks of `at=`. Hence the drift.
- **Never following a step,** and counting on from the start, would make every excursion exact. It would also keep a wrong boot date for ever. Not built.
- A doubt that a step back raised used to be for good (K96). It now ends when the date comes forward again. A follower keeps every doubt that it has been sent.

**No time inside the window is ever refused** can't be restored beside *no wrong answer*. Take dates that go A, A + 1 h, A with a commit under each. The same readings come from a
clock that was ahead in the middle, and from one that was behind at both ends. The newest commit at A + 30 min differs between the two, so any answer is wrong in one.

**What no rule can tell,** since a right clock gives the very same readings, and `at=` must work under that:

- A date that is wrong for a whole boot, with outages longer than its error on both sides (`date_wrong_for_whole_boot_gives_old_state`, `copy_answers_by_date_of_wrong_boot`).
- A date that is behind from a boot, yet after the last stop, and dates commits before it is put right. That is also a paused virtual machine (`date_behind_from_boot_shows_later_commit`). It is [refused now](#shifts), at that cost.
- `drill_fails_after_clock_step` is the other side: to answer there is to answer wrongly in `a_backup_after_a_jump_of_the_date_answers_for_no_commit_that_it_lacks`.

A further source could tell them apart. The kernel's word that its clock is synchronized was weighed, and not built: a machine without NTP would then have no `at=` at all.

**Cost.** A commit reads the uptime twice. A manifest has about 120 bytes more, and so has each owner's first write to the log. Neither was timed. Times are refused that used to be
answered: those during a virtual machine's pause, and on a lone server all earlier ones while its date is behind, for good if only a reboot puts that right.

A round of the fault check with only clock faults (seed 4702, 150 s) then objected to one refusal, after a single server's clock had been 120 s ahead. A round's servers share
one address, so none overrules another, and those commits were misdated. The checker now accepts the refusal within the reach of such a fault too, unless the servers are on other machines.

A clock that is stepped twice a minute, as in some virtual machines, added an interval to the manifest each time, without end. It now keeps 64, and joins the closest.

A clock that is under a minute off was [overruled only later](bugs/slightly-wrong-clock-is-not-overruled.md).

## A second reading of the checker

The fault check first excused refusals for 600 s before any step back, for 5 s after one, and after every step of one server. An independent reader found that this
allowed more than the rule needs. It now excuses no time before a commit that was known before the step, none after it, and one server's step forward only if a commit was dated ahead.
Two rounds of 150 s with only clock faults (seeds 4702 and 4703) kept every promise under that narrower checker. The second ended as `UNTESTED`, since it made no move between faults.

That reader also found a cost. Times that the date skips within one boot, while no server runs, were answered rightly and are now refused. That is a known issue.

That refusal has to stay. `skipped_times_are_refused` gives the very readings of a date that was behind and is put right, and there the answer that it asks for shows a commit half an hour before that was made.

## Tried: doubting a whole boot after a step forward

A lone server's unexplained step forward was made to put all of that boot's commits in doubt. `date_behind_from_boot_shows_later_commit` then passed, and so did the 34 tests of `promises/time.rs`.
It was taken out again. Each pause of a virtual machine for over a few seconds is such a step, and would cost `at=` for all of the uptime before it, for good. The fault check also counts a refused time from before a step as a broken promise.
Limiting it to a machine's first minutes of uptime would cover the usual late NTP. That was not tried, since the script has no way to set the uptime.

## Shifts

A wrong answer is worse than any refusal, so that attempt was taken up again, in a narrower form. If commits may be dated too early by some amount, a time has two possible answers only if it follows a
commit by less than that. A *shift* is an interval with that amount, and bars only those times. A step ahead gives one to the earlier commits of its boot, and a step back to the later ones once its steady clock ends.

- A step that is taken back takes its shift with it, so the fault check needs no new excuse.
- If two other machines had borne the date out for a minute, the shift covers only the last minute before the step.
- A follower's batches have no room for the amount, and it keeps each doubt for good. So it refuses the whole interval, and hears of a step ahead only once that has stood for two minutes, or at a planned promotion.
  Otherwise a glitch of a second in the source would cost it all of that boot. A source that is lost sooner leaves it as wrong as it was before the correction (`follower_misses_late_correction`).
  The cure is a doubt that a source can withdraw, which needs a new kind of batch and of manifest, and was not tried.
- A database that is closed from before the correction until after the next reboot sees no step. That is the case of a date that is wrong for a whole boot.

## A clock that stays wrong

| case | why it is left |
| --- | --- |
| Fewer than three machines (`clock_that_stays_wrong_gives_old_state`) | A lone server whose date is 8 s ahead and is asked for the present gets the very bytes and readings of a right one that is asked for 8 s ago. The second must answer with the earlier state. Of two machines that disagree, either may be wrong. |
| Under 2 s off (`clock_a_second_off_gives_old_state`) | Another machine's word takes time to come, and nothing bounds that. Any limit leaves the errors below it, and a lower one overrules right clocks sooner. To refuse every time within the limit of a commit would end `at=` in a busy database. |
| Wrong from the server's start, and not yet overruled | Until the comparison ends, it looks like a right clock whose word is held up. Afterwards those times are refused. |
| Stepped, and not yet overruled | [Fixed](bugs/stepped-clock-answers-before-verdict.md), unless it is a step back of under 5 s, which word that is 3 s old seems to bear out. |

Two of these could be refused, and are not. A lone server that has measured a step could bar the times near every later commit, and so could two machines that disagree. But most steps are corrections, and one wrong
machine of two would stop the right one's answers. Either would end `at=` under a right clock, with no end but a reboot, and the case that no server can see would remain.

## A third reading of the checker

It excused times after a step back even if no commit had been made under it, and after one server's step ahead if any commit of the round was dated ahead. Each now needs a commit that this very fault may have misdated.
In a round with a second region it excused any failure to open a lost time, and any snapshot's refusal that had the word "fenced". It now takes only the three refusals of a time that the manual has, each in its own region and words.

Three rounds were then run once each, on a debug build and a machine with a load of over 100.

| seed | faults and features | result |
| --- | --- | --- |
| 4704 | only servers' clocks, 150 s | every promise kept |
| 4706 | one server's clock and kills, with a lost source | every promise kept |
| 4705 | the same, with moves and a promotion | exact history and honest errors kept; **failed** on one move, and on the last reading of one database |

That move went to a server that did not take the database. That reading was busy, since one server took 6.7 s to open its databases after the final crash.
A starting server's question beside its mark takes 7 s, which is the likely cause. Neither was followed further, and the round was not repeated.
