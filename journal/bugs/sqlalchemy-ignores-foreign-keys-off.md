# Under SQLAlchemy, `PRAGMA foreign_keys=OFF` was ignored

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/sqlalchemy_ignores_foreign_keys_off`: a migration that rebuilt a table deleted the rows that referred to it.

**Cause.** The dialect begins a transaction at the first statement, so that reads are validated. Python begins one only at the first write, and SQLite
ignores that pragma in a transaction.

**Fix.** Until Python would have begun one, that pragma ends the dialect's transaction, runs, and begins another. So it also works after reads and
DDL, and on the driver's own connection.

**Test.** In `tests/tests/clients/package.py`: `test_sqlalchemy_turns_foreign_keys_off_wherever_it_would_on_a_file`, which compares each case with a
local file.

**Cost.** DDL before the pragma is committed by it, and reads before it are not validated with what follows. Both are so on a local file.
