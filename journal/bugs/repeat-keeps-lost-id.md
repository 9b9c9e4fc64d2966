# A repeated function saved its object over the winner's row

**Found by** an independent tester of the clients, on bcdbedd, for Django and TypeORM. The developer who fixed it found the forms with SQLAlchemy.

**How it showed.** Four processes placed 400 orders with `@pagefold.retry`, each on an object that was made outside the function. With Django up to 7 acknowledged
orders were overwritten, and with SQLAlchemy up to 6 were never saved. In Node `save(request.body)` overwrote rows too. Nobody saw an error.

**Cause.** An ORM puts the new id into the object before the commit. The winner gets that very id, so the repeat was an `UPDATE` of its row.
SQLAlchemy took the object for saved, and sent nothing. Node also gave a handler the body that its lost attempt had changed.

**Fix.** An attempt remembers what the ORM changes, and that is put back before a repeat: for Django the keys of saved and deleted objects and their children's copies,
for TypeORM the columns that it fills in, and for SQLAlchemy a new object's state before its flush, less the relatives that the attempt has made or loaded.
Objects that went to another kind of database are left alone, since that may have committed. Node also puts back a request's `body`, `params` and `query`.
A detached SQLAlchemy object with unsaved changes can't be put back, since the function may make them again, so that takes the lock and is not repeated, unless it has only gained children that the attempt has made.
To do so for every object with children was tried: 214 of 400 orders then failed, having been overtaken before their flush.

A second independent tester found what that fix (8b11bf1) had missed. Django and TypeORM kept the relatives that a lost attempt had loaded or made, so 5 of 200 invoices were never saved, and a stale row
was saved over the winner's. Those are now dropped, with deferred fields, prefetched rows and a `QuerySet`'s. SQLAlchemy's `bulk_save_objects` kept its ids, and a deleted object stayed in its closed session.
The fix had also expired detached objects, which now get back the values that they came with, and had stopped the repeat for a parent with a `dynamic` collection.
A third independent tester found, on bd96986, that Django's `refresh_from_db` kept the lost attempt's values, so that a child was saved under the winner's parent. What it replaces is now put back.
In SQLAlchemy a function that changed a detached object and then added it was no longer repeated, and a child that a lost attempt had made but not added was saved beside the next one's.
A detached object is now remembered before its first change. If it came with none it is put back as it came, and children that were never added leave its collections.
Another independent tester found that this (89659d0) also put back an `F()` that the lost attempt had itself assigned, so that the repeat raised `TypeError`, or applied it twice.
An expression now carries the time at which it was made. One of the attempt's own is not put back: the field is read again or, in a new object, keeps its refreshed value.
One more found that a plain value which the attempt had assigned, and taken back by a refresh, was put back too, so that one sale counted twice. We can't tell who assigned a value, so now only
expressions and new parents are put back (`test_a_change_that_a_refresh_has_thrown_away_stays_so`). Other refreshed values stayed, and an older `F()` that the attempt
had assigned came back: see [a later entry](repeat-keeps-refreshed-values.md).
The third had also found that a new object behind a `SimpleLazyObject` kept its id, which was put back into the wrapper. That is now unwrapped, as is a child's parent.
A tester of that mend tried 416 variants, and found three more, which that entry has too: an older object keeps a parent that the lost attempt made and assigned, which is read or
makes `save()` raise, and a parent given as `…_ptr` is saved twice. All three came with this fix, or changed with it.
What the program's own code has put into an object stays, as in any loop that retries.

**Test.** `tests/tests/clients/objects.py`. In `package.js`: "an object that TypeORM has saved in a lost attempt", "a repeat loads TypeORM's lazy relations again" and "each attempt gets the request's body as it came".

**Cost.** From the first `retry`, the Python package wraps ten functions of Django's, and two of SQLAlchemy's. It listens as SQLAlchemy makes, loads and flushes objects, and uses its private state.
The Node package wraps three more of TypeORM's, and copies each request's body. Speed was not measured. A function that attaches a changed object after it has been overtaken can fail with a busy error.
