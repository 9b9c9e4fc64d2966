# A TypeORM write was rolled back with a transaction that was not its own

**Found by** an independent test of the packages. Each script is in `tests/scenarios/packages`.

| script | how it showed, and the cause | fix |
| --- | --- | --- |
| `typeorm_write_is_undone_with_sibling` | Nested transactions take turns, so the outer one's write landed in the next one's savepoint. | A write waits in the same line. It fails if its own transaction is rolled back meanwhile. |
| `typeorm_save_joins_next_in_line` | A `save` after one's own transaction joined the next in line. | Once a request's transactions have overlapped, its writes wait too, and `save` begins its own. |
| `typeorm_shared_runner_loses_confirmed` | Transactions that overlapped on one runner passed for nested. | A manager's get runners of their own. A start that overlaps the same runner's last waits. |
| `typeorm_subscriber_misses_nested_rows` | A nested transaction's events named its own runner, which gets no outermost commit. | Events name the outermost runner, and so does the nested manager. |

To have every write wait was turned down. One from a queue's job, or beside a runner that a helper function has started, is part of the open transaction, and would stall it. Nothing tells it from a stranger's.
A request whose transactions overlap fails on a local file, so it can't have counted on that.

**Test.** Those scripts, three cases of `outcomes.js`, and one of `locked.js` that overlaps and fails callers at random. Six other seeds of that ran 400 rounds each.
Its first form also wrote through a shared runner during that runner's own transaction, and lost the write. That joins it on any database, so the test no longer does.

**Cost.** A nested transaction that awaits a write by the outer manager from another context is busy after 10 s. Outside `retry` a lone write still joins whatever is open.
