# Time that can be trusted, from clocks that cannot

## The problem

`at=T` must give the same commit for ever, and a wrong clock must not delete history. Owners change, and
each has its own clock.

## An answer stays answered

Commit times only rise, so a T at or before the newest commit is settled. A later T is not: a commit may be on
its way to the log with an earlier time, and the next owner's clock may be behind. So the owner takes T out of
the times that it hands out, waits for the commits already stamped, and writes T to the manifest before it
answers. That is one write for a question about the present, and nothing on the path of a commit.

The other way is to reserve times ahead, with a lease. It would spare that write, but an idle database would
have to keep renewing, or every takeover would push commit times into the future.

## Collection has a clock of its own

It runs with the steady clock, never passes the wall clock, and is saved in the manifest. When the wall clock
is found ahead of it, that is a jump or an outage, and one machine cannot tell which.

| rule for such a step | what is wrong with it |
| --- | --- |
| believe it | One jump of a month deletes the window. |
| never believe it | Each restart adds to the lag for good, and a clock that was put right from 1970 stops collection. |
| catch up a little faster than real time | A clock that stays wrong still eats a share of the window. Not built. |
| believe it once a whole window has passed | Built first (cf55b41), and failed: see below. |
| believe it after the window and ten times its size | Built second (it is in 0a3a86a). A mistake that lasts longer still eats the window. |
| **believe only what a second clock has shown** | A lone machine's downtime adds to the lag, until an operator runs `pagefold gc`. |

I had reasoned that after one window everything from before the step has expired anyway. That is true only if
the clock stays ahead. The fault check set an owner's clock 120 s ahead for 40 s, with a window of 20 s. When
the clock came back, the true present fell in the gap before the first wrongly stamped commit, whose
predecessor had been collected, and 1,666 reads of "now" were refused as expired.

Any rule that ever believes a lone clock fails for a mistake that lasts long enough. So each server has a
*trusted clock*: the earlier of its own time and the latest in the heartbeats of servers on other hosts, carried forward
by the steady clock. In a cluster that is a few seconds behind, and a new owner counts an outage at once. One
machine has only a tally of the time that it has seen pass, which it saves every ten seconds. Without that, each
restart would lose all the time since an idle database's last fold.

`pagefold gc` sends its machine's time. That may be the very clock in question, so it counts only once a step has
been doubted for a window. An operator who runs it on a machine whose clock has been wrong for that long is believed.

Refusing a time as expired can be undone, so there the wall clock is trusted for up to five minutes.

## What a wrong clock still does

With three machines or more, the middle clock dates commits when the owner's is a minute off. With fewer,
commits made while it is ahead keep their wrong times, and later ones follow a microsecond apart until real
time catches up. `version=` reaches each of them; `at=` cannot tell them apart in any useful way.
