# Four ways past the guards of `transaction(fn)`

**Found by** an independent test of the clients. Each script is in `tests/known-bugs/repeats` and `tests/scenarios`.

| script | how it showed, and the cause | fix |
| --- | --- | --- |
| `merge_overwrites_winner` | `merge` of an older object wrote its values over another's commit. It fires no event. | It is refused for a stored object from outside the session, cascades included, unless that is in another database's session. |
| `closed_session_is_reported_saved` | A helper closed the scoped session, and the call returned. That looked like a wanted rollback. | It is an error. |
| `function_ignores_foreign_keys_pragma` | A delete left orphans. SQLite ignores the pragma inside a transaction. | To change the setting there is an error. |
| `knex_repeats_function_that_committed` | A batch was saved twice. Node knew a `COMMIT` by its text. | It asks the connection's count of commits, as Python does. |

**Cost.** One pragma for each call in Node.

**Still open:** `stock_dialect_pools_lost_transaction`. SQLAlchemy's own dialect pools a connection whose commit has failed, on a local file too. SQLite keeps a busy transaction open so that `COMMIT` can be tried again.
Importing `pagefold.sqlalchemy` now has every pool roll such a connection back (`test_a_stock_dialect_pools_no_lost_transaction`). Without that import none of our Python code runs there.
