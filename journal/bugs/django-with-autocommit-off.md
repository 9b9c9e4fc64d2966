# Three gaps in the Django backend

**Found by** an independent test of the packages. Each script is in `tests/known-bugs/repeats` and `tests/scenarios`, and is the test.

| script | how it showed, and the cause | fix |
| --- | --- | --- |
| `django_manual_transaction_loses_update` | With autocommit off, a read came before Python's `BEGIN`, and so before the lock that the middleware promises. | In such a process a query begins the transaction. A pragma or a change of the schema that comes next ends it, so it stands alone as before. |
| `django_stays_in_block_after_outage` | With autocommit off, Django stays inside a block whose `SAVEPOINT` has failed, and forbids the rollback. | The backend takes that back. |
| `djangos_host_drops_token_file` | With `HOST`, only `PAGEFOLD_TOKEN` was passed on. | Each new connection reads the file, unless the extension follows it by itself. |

**Cost.** In such a process, a connection with autocommit off that only reads keeps its snapshot until it commits, and the lock for 5 s. Without the lock it still behaves as on a local file.

**Still open.** An independent test found that a first write's `BEGIN` is the driver's, so the package does not know of its lock, and a query on a second alias waits for it: `repeats/django_manual_write_blocks_own_replica`. No fix was tried.
