# The speed of the relayed path

## The problem

With [relays](relays.md), eight servers of one core carried 5,900 transactions a second with p99s of 80 and 137 ms, for limits of 25 and 100, and the owner was 74% busy.
On machines of two cores the same database [saturated](where-the-time-goes.md#the-cell-again-with-relays) at 5,200 to 7,800 while its owner's machine was 39% idle.
`scripts/bench-relays --explain` now prints each role's threads, calls and stages, and the worst seconds.

## What was changed

| change | why | gain by itself |
| --- | --- | --- |
| A relay leaves out locks on leaves that nobody has written for half a second, unless their tree has cost attempts. | A writer that lacks a page asks for its lock too, which is free at an owner. With the page in its cache it would not have asked. | A commit's other requests to the owner fell from 2.6 to 2.1, with three relays at 1,500 a second on 50 MB. |
| A preload begins again after a commit that replaces pages in bulk. | The owner read its database once, as the first relay attached. In the benchmark that was before the import. It then missed pages in commits' turns, and asked for no hints. | In the same runs, loading and judging again had been a sixth of the owner's samples, and are now gone from the profile. |
| The gap between a relay's batches is divided by the owner's cores, and is at most 4 ms. | It was 0.5 ms for each relay, whatever the owner had to spare: 7.5 ms with 15 relays, and 15 with 30. | Not yet measured. |
| A database's first fold is a job. | It was left to the owner, since its anchor has no content hash. A relay can compute that as well, and gets time for it. | It had cost the owner about 2.3 s of its core, for 100 MB at 2,500 a second. |
| Each step of a collection is a job. | Fresh images call for a collection every minute or two at this load, long before anything expires. | One had cost the owner about 1.6 s of its core in the same run. |
