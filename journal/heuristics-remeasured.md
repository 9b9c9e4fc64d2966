# Three heuristics, each tried without

**The problem.** Three heuristics had no measurement that still applied. Piggybacked pages had gained 5 to 18% on serial keys, which have since gone by rows.
Escalated locks had never been run against tree locks. A full leaf's neighbours had not changed the rate, and were kept for slower networks that nobody had tried.

**The runs.** One release build of 42aecb10, with a temporary switch for each heuristic. Each run is `pagefold bench SCENARIO --on server --mb 10 --warmup 2 --seconds 10`,
and every check passed. The machine's 32 cores had a load of 40 to 90 from other work. So the variants of a row ran at the same moment, three times, and only figures in
the same place of a row can be compared. Our first runs took turns instead, and one variant's rate varied by a factor of 14 at worst. They suggested that escalation as a whole helps the rate.

Escalation is two rules, so we tried them apart. One locks the parent of a last leaf that writers wait for (*appends*). The other locks an interior page that
costs attempts and changes often (*culprits*).

Commits a second, with 24 writers and a round trip of 5 ms:

| scenario | with all | no piggybacks | no lock for appends | no lock for culprits |
| --- | --- | --- | --- | --- |
| `hot --keys serial --validation pages` | 56, 53, 58 | 39, 43, 38 | **91, 78, 89** | 55, 61, 59 |
| `log --validation pages` | 72, 62, 69 | 47, 52, 53 | 69, 70, 71 | 65, 65, 66 |
| `queue --validation pages` | 75, 94, 86 | 72, 87, 90 | 78, 92, 93 | 73, 81, 89 |
| `fts5` | 32, 39, 51 | 28, 29, 63 | 33, 32, 37 | 25, 30, 31 |
| `blobs` | 168, 186, 199 | 155, 173, 205 | 158, 179, 194 | 160, 185, 198 |
| `saas-search` | 63, 50, 64 | 47, 56, 62 | 69, 61, 65 | 49, 72, 74 |

## Piggybacked pages stay

They save 0.6 of 5.0 round trips in `log`, 1.3 of 8.5 with serial keys and 0.9 of 10.8 in `fts5`. The writer holds the busiest page meanwhile, so the first two
gain 20 to 50% in rate.

## The lock for culprits stays

Without it `fts5` is a fifth to two fifths slower, and aborts 21, 25 and 12% of its attempts, against 15, 14 and 7%. With serial keys the aborts rise from 6% to 9%.

## The lock for appends is gone

42aecb10 is a commit that has it. More runs, all with `--validation pages`:

| scenario | writers | round trip | with it | without |
| --- | ---: | --- | --- | --- |
| `hot --keys serial` | 200 | 1 ms | 171, 222, 162 | 183, 235, 173 |
| `hot --keys autoincrement` | 32 | 1 ms | 198, 195, 183 | 221, 222, 194 |
| `log` | 200 | 1 ms | 160, 196, 158 | 158, 198, 162 |
| `hot --keys serial` | 32 | none | 898, 613, 390 | 784, 536, 343 |

With serial keys it costs 0.5 to 0.7 round trips a commit. Our guess is that writers which only update the table's recent rows must queue at the parent too.

**Deleting it has a price.** With no network at all, serial keys by pages are 12% slower without it, though they abort 1.7% and not 3%. At 5 ms `log` aborts 3.4% and not 1.9%, at the
same rate. `blobs` was 3 to 6% slower in its three pairs, and `fts5` was slower in two of three; we can't tell those from noise. We chose by the case that the lock was built for, over a
network, where it loses 6% at 1 ms and a third at 5 ms.

`pagefold hot` counted a wait at such a lock as a wait to append. It now counts a wait for a parent's last leaf, or for that parent.

## A full leaf's neighbours stay

With 24 writers and a round trip of 5 ms:

| scenario | round trips with; without | commits a second with | without |
| --- | --- | --- | --- |
| `hot` | 4.34; 4.52 | 652, 545, 560 | 627, 538, 533 |
| `text-keys` | 3.67; 3.77 | 641, 745, 688 | 641, 739, 672 |

They cost `text-keys` 0.8 KB a commit, and `hot` nothing that shows. The gain is small, 1 to 5% on the main job, but it was there in every pair of `hot`, and it takes 30 lines.
