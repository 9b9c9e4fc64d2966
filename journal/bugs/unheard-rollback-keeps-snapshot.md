# A query read the past after an unheard rollback by a temporary R-tree

**Found by** an independent test of trace callbacks.

**How it showed.** It missed a commit that came before it.

**Cause.** SQLite keeps its lock for the R-tree's blob, and answered from its cache.

**Fix.** Beside a temporary R-tree, a transaction that has only read has SQLite ask before it uses any page. If statements have gone unheard by then, it is busy once. SQLite never asks for page 1, so a statement that needs nothing else still read the past, until [the tripwire](statements-go-unheard.md).

At first any R-tree counted, once another database was open. But `integrity_check` opens `temp`, and a program that sets its callback before each statement was then busy for ever.

**Test.** `endings::an_unheard_rollback_by_a_temporary_r_tree_leaves_no_stale_row`.

**Cost.** One call for each page on such a connection, and a busy error if it sets a trace callback inside such a transaction.
