# The fork in which rows are cleared was in another scope

**Found by** an independent test of the clearing of forks.

**How it showed:** a token for `PARENT.*` read all of the parent through that fork. A parent with a long name could not be forked.

**Cause:** the fork's name was the parent's and a suffix. No choice of name helps, since some other scope covers any name.

**Fix:** `Scope::covers` takes such a name only together with what stands before its tag. A long name is cut, which only narrows who covers it.

**Tests:** `a_fork_that_is_being_cleared_is_in_no_scope_without_its_parent`, `a_database_with_the_longest_name_is_cleared_too`.

**Cost and limits:** a server of the previous release does not have the rule. The parent's log still names only the fork in between,
which also takes a place under `--max-databases`. That was not attempted; it needs the server to make both forks as one.
