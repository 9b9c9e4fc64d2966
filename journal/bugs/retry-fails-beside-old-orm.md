# `pagefold.retry` failed beside an old Django or SQLAlchemy

**Found by** an independent tester of the clients. 0f4ad6b did not have it.

**How it showed.** Once Django 2.2 or 3.0, or SQLAlchemy 1.3, had been imported, every `retry` raised `ImportError`. With Django 3.1 it was `AttributeError`.

**Cause.** The hooks that [take back a lost attempt's ids](repeat-keeps-lost-id.md) use names that those releases lack.

**Fix.** `retry` says which release it needs, before the work begins.

**Tried and undone.** 4efcd9f went on without the hooks, as 0f4ad6b does. With Django 2.2 an object was then saved over the winner's row, with no error, which is worse than a refusal.

**Test.** `test_retry_refuses_an_orm_that_is_too_old_for_its_hooks` in `tests/tests/clients/package.py`. It makes the installed releases look old.

**Cost.** Programs on those releases, which their makers no longer support, must upgrade or do without `retry`. A tester found that this goes for `pagefold.transaction` too, even if its work uses no ORM.
