# A request was repeated after a thread or a queue had committed for it

**How it showed.** The documents admitted it, and no script showed it.

**Cause.** Only commits in the request's own context were counted.

**Fix.** A commit outside any request may have been for any that is under way, so none of those is repeated. In Node that goes for those that use the
same connection. Still not noticed: a commit that comes after the request has failed, one in another request's context, and one on a bare `sqlite3`
connection, which we can't tell from another program's.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_request_is_not_served_again_if_a_thread_may_have_saved_something_for_it`. In `package.js`:
"a handler is not run again if a queue may have saved something for it".

**Cost.** A request that loses while a background job of its process commits now fails, where it was repeated. In Node, put `retry` round every
handler and job that writes.
