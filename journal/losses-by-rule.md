# Ending the losses by rule: where it stands

aebd363 had 37 bold scripts in its known issues, and fixing them case by case had stalled. Each kind got one rule. This entry has the outcome, and each rule's own entry has its design.

## What can still lose data or answer wrongly

| what | evidence | what is left to try |
| --- | --- | --- |
| Knex without our package confirms a commit that a fault has failed. | a script | Only to refuse Knex, and so programs that are right: [five attempts](failed-stays-failed.md#knex-without-our-package-still-open), and [seven more](bugs/knex-alone-confirms-lost-commit.md#a-further-attempt-with-a-control). |

Ten more were open until last. Each has a test of its cure.

| what | the rule |
| --- | --- |
| A tunnel that ended let `follow` attest that a live source had stopped. | [Only a farewell lets the source go on](two-histories.md#a-closed-connection-proves-nothing). |
| An unheard `SAVEPOINT`, a script's `BEGIN`, and a local file under `autocommit=False`. | [Read what was missed, or refuse](failed-stays-failed.md#three-programs-that-were-still-saved-in-part). |
| Under `ids loose --exact`, a rename, a new table of that name and a `VACUUM` left a listed table loose. | [Follow the list through each commit](ids-for-each-table.md#one-commit-at-a-time). |
| After a jump out of a busy handler, the thread's other connections saved transactions in part. | [The handler runs outside all our calls](bugs/jump-spoils-threads-other-connections.md). |
| With `PAGEFOLD_SQLITE_INTERNALS=never`, an outage still gave "no such table". | [A false error in place of a false answer](failed-stays-failed.md#no-such-table-in-an-outage). |
| A commit overtook one of a frozen owner, and ended its dispute. | [Only a clock that was read later speaks against a fast writer](two-clocks.md#a-commit-from-before-the-freeze). |
| A throttled link's first commit could lack an expiry. | Requests reach the session by one path, which shows the stopwatch. A client that has no reading asks for one, as it may have to with a server of 0.1.0. |
| A put to a folder whose mount went and returned during it. | A change, and a listing that must be whole, go by an open directory. They are repeated unless that is the one with the mark (`store/src/mount.rs`). To look for the object by its path afterwards would only have moved the race. |

Some two dozen further bugs were found by independent trials of the new rules, and fixed. Many had come with the rule, as in earlier rounds.
Most of those later fixes have had no independent trial of their own.

## Limits that a local file shares

[docs/compatibility.md](../docs/compatibility.md#limits-that-can-leave-work-half-done) has seven. Five of their scripts run the same program on stock SQLite and demand the very same result. The repeatable function's control was to be PostgreSQL,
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
