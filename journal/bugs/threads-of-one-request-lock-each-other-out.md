# In Python, threads that wrote for one request locked each other out

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** A request committed, and then had four calls of `asyncio.to_thread` each change a row of its own. It failed every time, mostly after 5 s, and was left half done.
It did not show on 0f4ad6b.

**Cause.** The lock's holder asked the other threads' connections for their database's name, and those were waiting for its lock. It also [made way](stray-commit-blocks-second-connection.md) for them, and then lost.

**Fix.** A transaction knows that name from its start. Only a transaction in the same thread, or in the request's own, makes way or keeps another from taking the lock. Others take turns, except under gevent, where none runs while another waits.

**Test.** In `tests/tests/clients/middleware.py`: `test_threads_that_write_for_one_request_take_turns`, and the next.

**Cost.** A helper's thread that leaves a transaction open with the lock keeps out the request's other threads, as it does strangers.
