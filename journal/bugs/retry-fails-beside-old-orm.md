# `pagefold.retry` failed beside an old Django or SQLAlchemy

**Found by** an independent tester of the clients. 0f4ad6b did not have it.

**How it showed.** Once Django 2.2 or 3.0, or SQLAlchemy 1.3, had been imported, every `retry` raised `ImportError`. With Django 3.1 it was `AttributeError`.

**Cause.** The hooks that [take back a lost attempt's ids](repeat-keeps-lost-id.md) use names that those releases lack.

**Fix.** They are installed only from Django 3.2 and SQLAlchemy 1.4 on. A lost transaction was repeated with Django 2.2, 3.0, 3.1 and 3.2, and SQLAlchemy 1.3 and 1.4.

**Still open** (`programs/old_orm_keeps_lost_id`). With the earlier releases nothing is taken back, as on 0f4ad6b, so an object from outside the function can be saved over the winner's row. Hooks for them have not been tried.

**Test.** `test_retry_works_beside_an_orm_that_is_too_old_for_its_hooks` in `tests/tests/clients/package.py`. It makes the installed releases look old.

**Cost.** None for later releases.
