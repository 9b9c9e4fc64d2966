# A function committed by what its thread had read

**Found by** a review, and then shown by an independent tester.

**How it showed.** A repeatable function read the stock in a pool's thread, and recorded a sale although another writer had cleared the stock meanwhile.

**Cause.** A commit is validated only against its own connection's reads, and a thread's were not noted.

**Fix.** The function begins again under the lock. If it can't, and has waited for a thread that read, its own writes are refused.

**Test.** `tests/scenarios/packages/function_saves_what_its_thread_read.py`.

**Cost.** Such a function is called once more, and takes turns with other writers.
