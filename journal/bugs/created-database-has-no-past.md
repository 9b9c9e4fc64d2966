# A new database had no past until its first use

- **Found by** the test suite. It was never released.
- **How it showed.** `query --at` refused a time just after `create`, as "before the database was created".
- **Cause.** A history begins when an owner first loads the database. `create` used to open it, and its new request only gave out the name.
- **Fix.** The client asks the owner about the database once it has been made. If that fails, the history still begins at the first use.
- **Test.** `a_query_by_time_has_a_database_that_was_created_under_an_overruled_date`, which failed in 4 runs of 4 before and passed in 6 of 6 after.
- **Cost.** One more request for each creation, which 0.2.0 made too.
