# A request's lock kept out its own second connection

**How it showed.** `programs/stray_commit_blocks_second_connection`: after a background job had committed, a request's `begin()` block only read, and the write
beside it timed out. It did not show on 0f4ad6b.

**Cause.** A request that can't be repeated takes the lock, and kept it though the writer that waited was the request itself.

**Fix.** A transaction that has our lock and has only read gives it up before the request's other connection writes. It goes on from its snapshot, and is
validated as usual. A second connection that only reads takes no lock, and begins as a reader so that it does not wait for the first.

**Test.** In `tests/tests/clients/middleware.py`: both `test_a_request_does_not_lock_out_its_own_second_connection`, and
`test_nor_does_it_after_a_background_job_has_committed`. In `package.js`: "a handler does not lock out its own second connection".

**Cost.** If the first goes on to write, [it can lose](request-left-half-done.md).
