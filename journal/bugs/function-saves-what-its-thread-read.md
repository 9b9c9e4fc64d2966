# A function committed by what its thread had read

**Found by** a review, and then shown by an independent tester.

**How it showed.** A repeatable function read the stock in a pool's thread or on a plain `sqlite3` connection, and recorded a sale although another writer had cleared the stock meanwhile.

**Cause.** A commit is validated only against its own connection's reads, and these were not noted.

**Fix.** The extension tells the package of each snapshot that a thread takes, and the function begins again under the lock.
If it can't, and has waited for a thread that read, its own writes are refused.

**Test.** `tests/scenarios/packages/function_saves_what_its_thread_read.py`, and `function_saves_what_plain_connection_read.py` beside it.

**Cost.** Such a function is called once more, and takes turns with other writers.

**A function's own commit came too early.** An independent tester found that one which committed by `with db:` was not begun again, since the extension's reports were collected only once it had returned. They are now collected before each commit.
The test is `tests/scenarios/packages/function_commits_plain_connections_read.py`. It is still open if `db` is itself a plain `sqlite3` connection, whose commit the package does not hear of until it is saved
(`tests/known-bugs/packages/plain_function_commits_unguarded_read.py`). A cure needs the extension to refuse that commit.
