# Keeping a snapshot pinned while it is in use

Promise 4 says that an open snapshot outlives the retention window while its client lives. The owner keeps each new
snapshot for 8 seconds unasked. After that a background thread in the client renews a *pin* every 2 seconds, and the owner
drops a pin that has not been renewed for 30. An outside check found that an idle connection to an old version kept its
snapshot, while one that ran a query twice a second lost it.

## The two causes

**Use reset the open snapshot's age.** So that short transactions cost no message, the thread renews only open snapshots
that it has seen in two rounds. Each statement on a connection with `at=` or `version=` registered its snapshot again, as a
new one, so it never came due. A writer whose snapshot moved forward at least every 2 seconds had the same fault. An open
snapshot now keeps its age until it ends.

**The pin shared a handle with the writer's turns.** `End` makes the owner drop all that a handle holds, and a staged commit
drops its pin too. But a cursor can stay open across a `ROLLBACK` or a commit. Its snapshot was then unpinned until the next
round, and collection could take it in those 2 seconds. We found this by reading every place that releases a pin. The pin
now has a handle of its own, which is made when the snapshot first comes due and is never used again. That also keeps a late
`End` of one transaction from releasing the next one's pin.

A new message that ends only the turns would have done as well, but only with new servers. Another handle needs no change
to the protocol.

An export and a long transaction that only reads register their snapshot once, and were not affected.

## Why the tests missed it

Each of them opened a snapshot, left it alone while the window passed, and only then read from it. Two tests now use the
snapshot meanwhile: `a_snapshot_that_is_queried_all_the_time_outlives_the_window` and
`a_cursor_keeps_its_snapshot_when_a_write_beside_it_is_rolled_back`. The first must outlast the pin of 30 seconds that
comes with opening an old version.
