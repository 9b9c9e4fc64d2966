# Ending the losses by rule: where it stands

aebd363 had 37 bold scripts in its known issues, and fixing them case by case had stalled. Each kind got one rule. This entry has the outcome, and each rule's own entry has its design.

## What can still lose data or answer wrongly

| what | evidence | what is left to try |
| --- | --- | --- |
| Knex without our package confirms a commit that a fault has failed. | a script | Nothing that we know: [five attempts](failed-stays-failed.md#knex-without-our-package-still-open). |
| A tunnel that ends lets `follow` attest that a live source has stopped. | a script | The source could stop at any close without a farewell, at the price of stopping whenever `follow` is killed. |
| A transaction whose `SAVEPOINT` went unheard can be saved in part. | 43 of 1,144 trials of that scene | No cure was tried. |
| `executescript("BEGIN IMMEDIATE")` passes for the driver's own. | trials | Drop the leniency for Python's driver, which would stop programs that never roll back. |
| With `autocommit=False` and no rollback, an attached local file is written alone. | trials | No cure was tried. |
| A throttled link's first commit can lack an expiry. | reading | Send the stopwatch in `take_claims` too. |
| A put to a folder whose mount goes and returns during it. | reading | Look for the object after the second look at the mark. |
| A commit overtakes one of a frozen owner, and ends its dispute. | argument | No cure was tried. |

Some two dozen further bugs were found by independent trials of the new rules, and fixed. Many had come with the rule, as in earlier rounds.
Most of those later fixes have had no independent trial of their own.

## Limits that a local file shares

[docs/limits.md](../docs/limits.md) has seven. Five of their scripts run the same program on stock SQLite and demand the very same result. The repeatable function's control was to be PostgreSQL,
but a retry loop on a local file shows the same once the function reads before it writes. The other two scripts assert what the manual says happens next.

## What it costs

aebd363 and 06eccb2b in turns on 32 cores, with packs in a folder and every answer checked. No run had a wrong answer. The host took time from some runs, and the first row gives the seconds for which the cores waited.

| | aebd363 | now |
| --- | --- | --- |
| waited for the host | 1, 7, 66, 15, 5 | 25, 69, 32, 7, 3 |
| `hot`, 200 writers, commits a second | 9,141; 8,885; 7,443; 8,007; 8,994 | 8,466; 6,459; 8,175; 8,389; 8,567 |
| `hot`, one writer | 373, 379, 365, 393, 526 | 447, 474, 418, 404, 431 |
| `fleet` at 19,200 a second, the server side's µs for each | 473, 466, 440, 483, 469 | 483, 485, 471, 481, 473 |
| its writes' p99, ms | 28, 24, 2,507, 26, 23 | 489, 37, 434, 26, 23 |

The median of `hot` is inside the old range. But **in the quiet runs it is about 6% lower,** so it is not shown to be within noise. The sequencer's new entry, the writer's date and the split of
answers were not timed apart. An earlier set of three pairs, on ca0a11a4, gave 8,068, 9,425 and 1,271 against 7,875, 6,873 and 5,582, on a host that took over 300 s from half of them.
