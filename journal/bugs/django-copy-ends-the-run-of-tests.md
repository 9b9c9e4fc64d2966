# A copy of a Django connection ended the run of tests

**Found by** Django's own suite, in the full run.

**How it showed.** 26 tests of `backends` failed, nearly all with "no such table". Runs with warnings as errors also ended with a `ResourceWarning`.

**Cause.** The backend records each alias's test database, and `destroy_test_db` forgot it by the alias alone. Django's tests call that on a copy of the connection, which has the same alias.
From then on, the test database's name led to an empty stand-in. The warning came from a `TemporaryDirectory` that was left to clean itself up.

**Fix.** Only the object that created a test database forgets it. The temporary folder is removed at exit.

**Test.** `tests/suites/run django backends`, which fails without the fix.

**Cost.** None.
