# A panic left a process half alive

**Found by** an independent reading of the code (R1 to R7, R30). No input that causes such a panic is known.

**How it showed.** A panic under an owner's lock left a half-changed sequencer to judge the next commit. One in a fold ended that database's
folding for good, one in an acknowledgement the group's log writer, and one in a chore all housekeeping. The server still said that it was well.
In the library, a connection that had panicked kept the database's lock until it was closed, and a panic in the trace callback outside its
mutex left it usable with an event missed.

**Cause.** Tokio catches a task's panic and nobody joined those tasks. The owner's lock is not poisoned.

**Fix.**

- The owner's lock empties the state and stops the owner if its holder panics. So does a panic in the history's loops, a tick, an admin's request or
  an acknowledgement. The next owner starts from the log. From the third in half an hour the database is set aside for 2 s, then twice as long each time, up to ten minutes.
- A panic in any other loop of a server or a supervisor ends the process (`vital`). A blanket `panic = "abort"` would let one bad database kill each server in turn.
- A connection that has panicked fails every later call, and ends its transaction. The client's loops begin anew.
- Our own crates check for overflow in release builds too.

A panic in a read still fails only that request: it has changed nothing, and a reader must not be able to have a database set aside.

**Tests.** `node::tests::panics`, `a_panic_in_a_shared_loop_ends_the_process`, `a_file_that_has_panicked_lets_go_of_its_lock_and_fails_every_call`,
`a_loop_outlasts_a_panic` and `a_lookup_that_panics_fails`. All but those last two were seen to fail with the fix turned off. The supervisor's loops and the trace callback have none, since nothing can make them panic from outside.

**Cost.** Two reads of a counter for each use of the owner's lock, and the checks for overflow. Neither was measured by itself.
