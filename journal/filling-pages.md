# Filling pages

## The problem

A commit by rows is made by the owner's own editor, which cut a full page in two. SQLite first shares a page's cells with two neighbours. After the same workload a database was 30.3 MB,
against 22.5 MB as a local file, so every cache held a quarter less.

## The options

Sharing rewrites the neighbours and the parent, which costs log, history and invalidations. A model with random inserts gave the fill, and the leaves that overflows rewrite for each insert:

| | 28 cells in a page: fill | pages | 250 cells: fill | pages |
| --- | --- | --- | --- | --- |
| cut in two | 70.0% | 0.10 | 69.5% | 0.011 |
| as SQLite: three pages share, or become four | 89.4% | 0.70 | 90.9% | 0.154 |
| the same, only if 2% stays free | 87.6% | 0.44 | 87.9% | 0.052 |
| the emptier neighbour shares, or three become four | 89.2% | 0.53 | 90.4% | 0.121 |
| **the same, only if 3% stays free** | 86.6% | 0.33 | 87.3% | 0.042 |
| the same with 10% | 82.1% | 0.22 | 83.3% | 0.026 |
| 3%, and two become three | 85.3% | 0.35 | 86.1% | 0.047 |

The editor has the bold row, with 2%. It gives up a few percent of SQLite's fill, and rewrites a third to a half as many pages.

A neighbour that is not in memory is not waited for, and the page is cut in two as before. The writer's own SQLite has just read the same neighbours, so that is rare. So is a commit that has
written 2 MB, after which it shares no more: sharing must not take it past the owner's limit of 8 MB. Appends still leave full pages behind, and the client's own drafts leave neighbours alone.

## The figures

Five writers of `hot` added to a database of 17.6 MB until it had 80,000 bookings, and one writer did the same to a local file. One run:

| | file, MB | of the local one | leaves of `bookings` |
| --- | --- | --- | --- |
| a local file | 22.1 | | 87% full |
| before, in an earlier run | 30.3 | 1.34 | 63% |
| **now** | 22.5 | 1.02 | 87% |

At 1.1 GB a transaction of `peak` grew the file by 11 to 18 bytes, where it had by 105, though that file had been aged by the old editor and so had room to spare. What sharing costs in time and in history was not measured by itself.

## Attempts to break it

Two overlapping writers made random changes to six databases with pages of 512 to 4,096 bytes, `DESC` and `NOCASE` keys, `WITHOUT ROWID`, rows around the overflow limit, open cursors and indexes built
between their commits. Every table equalled a serial replay on a local SQLite, and `integrity_check` passed.
