# No date ever deletes

**The problem.** Collection went by the time that most machines' dates had reached together. That took the machines for independent, and they are not: they share a time server. With three machines
40 days ahead for a minute, a history that was two minutes old was deleted from a window of 30 days (`machines/one_wrong_time_server_deletes_history`). The vote had been mended three times: for clocks that are wrong in turn,
for reports from before a step, and for machines that had fallen silent. A restart still forgot the silent ones (`load/restarted_server_counts_no_silent_machine`).

| option | verdict |
| --- | --- |
| Store the silent machines. | It cures the second script only. No vote helps when all dates are wrong together. |
| Believe a leap once it has stood for some hours. | A time server can be wrong over a weekend. |
| Keep the vote, and cap it by the stored tally. | Five lines, and both scripts pass. But the vote then decides nothing. |
| **Every cluster keeps the tally that a lone server kept.** | Chosen. `Heard::reached` and its silent machines are deleted. |

Each server counts on its steady clock. Every 10 s it takes the stored tally if that is further, and stores its own count if that is 5 s further. No compare-and-swap is needed, since a lost write only keeps things longer.
A server that starts reads the tally twice a second for 15 s. Otherwise each generation of a rolling restart could lose the 10 s for which the tally had been lying in the store.

A server never takes its count back for a date that is behind. We first meant to, as clusters did. But the vote also brought the count forward again, and without it one minute of a slow time server would have cost 40 days for good.

## The other paths that delete

| path | what it went by | now |
| --- | --- | --- |
| the end of a drop or a hold, old watermarks | the same vote | the tally |
| a recovery or a new follower, on several machines | the new cluster's first date, since only a lone server counted on from the checkpoint | Every cluster counts on from the checkpoint. A lone server takes its count back for a hold. Several can't, and an old backup must not set back every tenant of a running cluster. So there the hold gets what it had left, if over five minutes are missing. |
| a backup | its own steady count | unchanged |
| a follower's collection | its count, and no further than it has heard from its source | unchanged |
| an operator's `gc` | It vouches for a step only once that is a counted window old, and for no more than the step. | Unchanged. The first script now also runs `gc` and a purge under the wrong date. |

`recover` asked for the same time in order to tell how long another cluster had been silent. A count that lags would have called every cluster alive, so that question gets the date.

## What it costs

The tally lacks every outage of the whole cluster, for good. A drop lasts longer by their sum. A database's own count can be vouched for, but falls back towards the tally while it has no owner.
[A purge says so](purges-that-know.md). A manifest that stored the tally beside its own count would end that, and was not built.
