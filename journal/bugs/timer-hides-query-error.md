# In Python, a query that failed gave its first rows and no error

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** Under SQLAlchemy a request committed, and then ran a query that failed after more than 1.5 s. It got one row of four, and no
exception. It was found before any release, and did not show on 0f4ad6b.

**Cause.** The timer that [gives the lock up](stray-commit-blocks-second-connection.md) was waiting for the connection, and had it as soon as the step had failed.
Its pragma cleared SQLite's error before Python asked for that, and Python takes no error for the end of the rows.

**Fix.** Our cursors hold a mutex of the connection's through each call, and the timer takes that first. It leaves a connection alone that has had another kind of cursor.
A query's function can take the mutex again, so a write no longer needs a time limit on its wait for the timer.
Nobody takes it to release a lock that is not there, or a response would wait for a query in another thread.

**Test.** In `tests/tests/clients/middleware.py`: `test_the_timer_does_not_hide_the_error_of_a_query_and_so_cut_its_rows_short` and `test_a_response_does_not_wait_for_a_query_in_the_background`.

**Cost.** A Python call for each fetch under Django and SQLAlchemy; not measured. A cursor made with `sqlite3.Cursor(db)` itself is not seen.
