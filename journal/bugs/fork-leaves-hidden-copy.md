# `fork` left a hidden copy in the follower, and for good if it was interrupted

**Found by** an independent tester: `operator/fork_leaves_hidden_copy_in_follower` and `operator/interrupted_fork_leaves_copy_for_good`. Another found `rehearsal_leaves_hidden_copy_in_follower`.

**How it showed.** An erased guest outlasted purges of both regions, and `undrop` gave the row after a promotion. After Ctrl-C a database with all of the parent's rows outlasted `drop --forever`.

**Cause.** The fork in which deleted rows are cleared was an ordinary database, which only its command deleted. So was a rehearsal's.

**Fix.** [A working copy ends with its maker](../working-copies.md), and nothing copies it.

**Test.** `erasure/no_working_copy_outlasts_a_purge` and `erasure/rehearsal_leaves_hidden_copy_in_follower`, which fail on 0.2.0.

**Cost.** A purge waits for such a command, and fails after 30 s. A command that is suspended for 20 s loses its copy and fails.
