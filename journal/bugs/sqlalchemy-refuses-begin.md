# SQLAlchemy refused `BEGIN EXCLUSIVE` and `VACUUM`

**Found by** an independent tester of the clients, on bcdbedd.

**How it showed.** Under `sqlite+pagefold://` those, `BEGIN IMMEDIATE` and setting `PRAGMA synchronous` failed on a fresh connection. They work on a file.

**Cause.** The dialect begins a transaction before any statement, so that reads are validated.

**Fix.** While that transaction is empty, the program's `BEGIN` takes its place, and the others run before it. After a read they still fail, since that read would no longer be validated.

**Test.** `test_sqlalchemy_can_start_with_a_statement_that_must_be_outside_a_transaction` in `tests/tests/clients/package.py`.

**Cost.** None is known.
