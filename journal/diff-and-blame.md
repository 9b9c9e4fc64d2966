# Rows from page versions: `diff` and `blame`

The history could be opened at any moment, but "when did booking 123 change?" meant opening every version, and "what changed?"
meant reading both versions whole. Pagefold stores pages and knows nothing of rows.

We could have logged row changes with each commit. That would cost every writer something, would miss history from before the
upgrade, and would have to take the client's word. Both commands instead read SQLite's b-trees out of the page versions that are
stored anyway. That option was not built, so it has no figures.

## `diff`: a page does not know its parent

Dolt's trees are named by their hashes, so two versions are compared from the root, skipping equal subtrees. SQLite changes a leaf
in place, and the root looks the same whatever has changed below it. The history does say which pages changed, so the work is to
find the path to each.

- A b-tree page is found by searching each table for its first key. That takes the tree's true order, so `format/search.rs` knows
  SQLite's three collations, descending columns, UTF-16 and keys that spill into overflow pages.
- An overflow page has no key, and when a value keeps its length SQLite writes only the overflow page that differs. We look for
  the page that links to it among its neighbours, then in the commits that wrote it, and last in ever larger parts of the file.

With those paths known, subtrees that have none are skipped on both sides, and the other rows are matched by key. If over half the
pages changed, the search is not worth making and both trees are read.

SQLite parses the table definitions for us. Each is planted in the schema of an empty database in memory, which loads it without
executing it and without needing the application's collations.

## `blame`: skip to the last write on the path

A search for a key reads a few pages, and ends the same way at every version since the last of them was written. So the next
search is at the version before that. This follows the row through splits and merges with no special case, and proves its absence
in the same way. The owner does it, because a round trip for each step would take minutes. One read of the packs yields all of a
page's versions since its last image, so each version is built once. A request stops after a fixed amount of work, and the client
asks for the rest in eight ranges at once.

## Measurements

`scripts/audit-costs`, release build, `pagefold serve` with its folder in memory, on a 32-core machine whose load average was
about 120 from other work. A pack store across a network was not measured. The times are the whole command's, on a server that has
just started and then again. The large database is 20.9 GB of rows that compress to 0.7 GB.

| | seconds, on a new server | again, twice |
| --- | --- | --- |
| **`diff` in 20.9 GB** | | |
| one row | 0.024 | 0.013, 0.019 |
| one row of a `WITHOUT ROWID` table | 0.026 | 0.013, 0.015 |
| the last byte of a value of 100 kB | 0.027 | 0.015, 0.012 |
| an added column | 0.033 | 0.009, 0.010 |
| 1,000 scattered rows | 1.01 | 0.49, 0.43 |
| **`blame` in a million commits** | | |
| a row that changed 9 times | 0.052 | 0.009, 0.009 |
| a row that changed 10,008 times | 1.07 | 1.32, 1.16 |
| an early row of a table that every commit appends to | 0.16 | 0.022, 0.034 |
| the last row of that table | 1.19 | 1.77, 2.20 |

The targets were 1 s for one row and 2 s for `blame`. The last line is at that limit and once over it: it looks at a million page
versions, and needs several idle cores. A row that itself changed a million times has not been measured, and will take longer.
With one insert in each of 749,000 commits and a load average of 70, the last row took 0.20 to 0.51 s, and after a recovery 0.38
to 0.99 s. Dividing the work separately on each side of the recovery's gap made no difference, and was not kept.

`verify --all` goes back through the history in the command, with about three round trips for each commit. It checked 50,000 small
commits in 23 s, built at `opt-level` 1. It follows the version that wrote each page as well as each commit's list of pages, since
whoever can alter a pack can alter that list.

## Wrong guesses

- We took an overflow page's neighbours, or a small commit, to have its leaf nearly always. The first measurement hit the other
  case: the first row of a large transaction, in a leaf 26,000 pages back. The search read 160 MB and took 0.71 s. It now also
  looks at the scattered pages of a large commit, which are the ones that existed before it.
- We guessed that a table's interior is a hundredth of it. With rows of 400 bytes in a `WITHOUT ROWID` table it is a ninth, and a
  table with the application's own collation had it read for every changed page of any index. Indexes are now tried first.
- The last row of an appended table first took 2.3 s on a new server. A quarter of the owner's time went in switching threads,
  because it yielded after each read.

## How it is checked

`tests/tests/auditors/random.rs` makes random histories over eight kinds of table, four page sizes and three encodings, with
`VACUUM`, restores, triggers and schema changes. SQLite reads every row after every commit, and `diff`, its SQL and `blame` must
agree with that. Four seeds run with the tests, and `SEEDS=4..24` passed too.
