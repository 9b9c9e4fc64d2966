# Functions stalled beside other work of their own process

**Found by** independent tests of the packages.

| script | cause | fix |
| --- | --- | --- |
| `mixed_functions_of_two_databases_deadlock`, `mixed_greenlets_of_two_databases_deadlock` | A repeatable function waited inside SQLite, and so stopped one that had another database's lock. | The two kinds don't overlap on a thread. A repeatable one takes the lock beside a holder, and a holder first lets those without one end. |
| `function_waits_for_its_greenlet`, `functions_job_goes_without_lock` | We guessed whether a function waits for its job, and each guess failed the other case. | `Thread.join` and `Condition.wait` say so. The job goes ahead only then, and otherwise takes its turn. |
| `backup_beside_own_writes_never_ends` | Each commit of the connection starts its backup again. | The package then makes the steps four times as long. A snapshot on a second connection was turned down, since the driver promises the connection's later writes too. |

**Cost.** A holder stands back for up to 1 s. So does a job's session, which then reads without the lock, as before. A backup's last step can stop the event loop for the whole copy.

**Still open.** The scripts in which a function waits for an older worker, since nothing tells that from another request. `greenlet_takes_functions_lock` could be cured in the class of
`pagefold.connect`'s connections, and `reading_command_waits_for_its_threads` by the same sign of waiting. Neither was tried: the first would stall a function that waits for that very greenlet.
A write on a bare connection can't be put off, since its caller does not await, so two processes can still stop each other that way (`bare_writes_of_two_databases_deadlock`).
