# What a test of the functions that run once, and of the drivers' guards, found

**Found by** an independent test of those changes. Each script is in `tests/known-bugs/repeats` and `tests/scenarios`.

| script | how it showed, and the cause | fix |
| --- | --- | --- |
| `repeat_keeps_change_to_user` | A repeatable view's change to `request.user` was applied twice. It was taken for a middleware's. | The user is put back before each call. |
| `view_keeps_deleted_relation` | A voucher was paid twice. A loaded relation stayed if its row was gone. | Each relation is looked up again. |
| `savepoint_is_saved_before_late_rollback` | PHP saved a write between `SAVEPOINT` and `RELEASE`. Only lone writes were refused. | So is that one. |
| `typeorm_subscriber_gets_other_runner` | Hooks that were kept by runner never ran. Events had the runner, and callers its proxy. | Events have the proxy of whoever began the transaction. |
| `knex_functions_of_two_databases_deadlock`, `greenlets_of_two_databases_deadlock` | Two processes stopped each other. Each waited inside SQLite while a function of its own had the other database's lock. | Beside such a function the wait is 20 ms, and doubles each time. |
| `slow_function_turns_threads_away` | Calls were busy at once behind one of 4 s. The line for the lock was taken for an outage. | Only a hindrance counts for them. |
| `reading_thread_costs_function_its_lock` | Under the middleware, a job's SQLAlchemy session took the function's lock just to read. | It reads beside it. |
| `function_waits_for_its_greenlet` | Under gevent, a function's thread waited 5 s for its turn behind that function. | It waits only for others. |

**Cost.** A database whose lock is held for long can take all of a Python process's threads for their `timeout`.

Still open: `greenlet_takes_functions_lock`, where the write could only stop the holder; `function_waits_for_its_pools_job` and `function_waits_for_queued_function`, since nothing ties an older worker to the function; and
`typeorm_overlap_loses_confirmed_commit`. There the cure is to have one transaction wait for another, but TypeORM's nested ones look the same, and would wait for ever.
By the code, a bare write or one of Knex's own transactions can still stop another database's function in the same way, until its busy timeout.
So can a repeatable function, probably at its commit, as the two `mixed_` scripts show. No cure for that was tried.

**Undone.** Letting a function's greenlet write at once cured `function_waits_for_its_greenlet`. An independent test of that fix showed that it failed other writes
(`greenlets_job_stalls_after_effects`, `unawaited_greenlet_fails_function`). So it is out, those two pass, and the stall is open.

That stall and the `mixed_` scripts [were cured later](functions-stall-beside-their-own-process.md), and so was [TypeORM's overlap](typeorm-nests-unrelated-transactions.md).
