# No date ever deletes

**The problem.** Collection went by the time that most machines' dates had reached together. That took the machines for independent, and they are not: they share a time server. With three machines
40 days ahead for a minute, a history that was two minutes old was deleted from a window of 30 days (`clocks/one_wrong_time_server_deletes_history`). The vote had been mended three times: for clocks that are wrong in turn,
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

## Tried independently

Three random runs of two minutes on three machines stepped all dates or one by 2 hours or 40 days either way, killed one server or all, moved databases and ran `gc` under the wrong date. The clusters were founded on a right date,
a fast one and a slow one. No version, hold or drop was lost. Nor was one in a recovery on three machines that were 40 days ahead, though the hold then ends 40 days later.

**One loss was found by reading.** The date only capped a count. One that began 40 days ahead kept that lead after the dates were put right, and leapt when they went wrong again. That ended a hold of an hour. It also deleted
the history on a server that had started in between, and so knew of no lead (`clocks/count_begun_ahead_leaps_with_date`).

| option | verdict |
| --- | --- |
| Lengthen a hold by the lead, as a drop is. | The server that starts in between does not know the lead. |
| Keep the lead in the stored tally. | Every later commit would count as dated too early, for good. |
| Give the lead up once the earlier date has stood longer than the later one did. | A guess, which leaves the loss for that long. |
| **Give up a lead of over a minute at once.** | Chosen. A lone server does so only as it places a hold, since nothing else there forgets the lead. |

So a date that is behind does take a count back, against what is said above. Any server whose date was right brings it forward again. If all were behind together, the tally lacks that much, as after an outage.
That keeps drops and holds longer, and the other way deletes. A server remembers what it gave up, so its commits still count as dated too early.
