# A dry run that disagrees with SQLite could hide a conflict

**Found by** an independent reading of the journal. No such disagreement is known today, and **the risk stays.**

**Cause.** The file sees which leaves SQLite reads, but not which of their rows. Only the dry run says that.

**What was tried.** We listed the opcodes that a dry run follows and that 2,000 of the differential test's statements never had. There were 22. Ten compute values: `/`, `%`, the bit operators, and `AND`, `OR` and `IS TRUE` as values.
`a_key_that_is_computed_with_any_operator_is_the_one_that_sqlite_uses` now makes keys of those. It found no disagreement in 5,750 statements that qualified, on SQLite 3.55. Of the other twelve, nine are ignored as hints, one gives an unknown value,
and `SeekScan` and `IfNotOpen` are still not reached.

**Why no check can close it.** Two rows of one leaf look the same to the file, and take the same count of steps. To validate the whole leaf is validation by pages, which `PAGEFOLD_SQLITE_INTERNALS=off` gives.
To hide a leaf's other rows from SQLite would turn a missed conflict into a wrong answer.
