# A repeat did not start from the first call's inputs

**Found by** an independent test of the packages.

**How it showed.** A `@concurrent` view saved an empty upload and answered 200. Another decided by the `request.user.wallet` that its lost call had read, and spent
one credit twice. A function that left a shared cursor open lost for ever.

**Cause.** Only the database was rolled back. Reading changes a stream, and fills the caches of older objects.

**Fix.** Before the first call the package walks what the function can reach (`_reach.py`), and sorts it by kind and not by name (`_inputs.py`). A framework's objects are
put back whole, and streams are rewound. Any iterator has the function run under the lock. What is found used up stops the repeat. For Django, hooks also find older objects
that the walk can't reach. A view's user is read again inside the transaction, as it would be under `atomic`.

**Test.** `a_repeat_in_python_starts_from_the_same_inputs`. Flask and Django REST framework were tried once, outside the suite.

**Cost.** The walk takes 0.2 ms for a small view. A function that can reach an iterator takes the lock, even if it never uses that.

| wrong guess | why not |
| --- | --- |
| Put back everything that can be reached, or refuse to repeat if anything has changed. | A function may count its calls, and other threads change shared objects. |
| Make the lost call's objects raise an error when they are used. | Django shares content types and sites among threads. |
| Whatever has `__next__` is an iterator. | This was built. Flask's `request` is a proxy with every special method, so a function that named it took the lock. |

A plain value that the program itself stores, such as a number in its own dictionary, can't be told from a counter, and stays.

Putting back what the walk had found [damaged other threads](repeat-changes-shared-objects.md), and most of that has been replaced.
