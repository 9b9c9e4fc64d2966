# A request whose first effect came inside a transaction was left half done

**How it showed.** `programs/request_left_half_done`: under `ATOMIC_REQUESTS` a payment was saved in another database, the order lost a conflict, and
the request could not be repeated. Node had the same gap, and SQLAlchemy never took the lock at all.

**Cause.** Only a transaction that began after the effect took the lock.

**Fix.** Before an attempt's first effect, we look for a transaction of its own on another database that could still lose. If there is one, the
attempt is unwound and begins again under the lock. A commit that wrote nothing does not count there. Under SQLAlchemy a later transaction takes the
lock if it is a `begin()` block, if its first statement writes, or after `note_effects()`. One that SQLAlchemy begins by itself for a read does not,
and can still lose: nearly every request has one, and a lock held through it would keep out the request's own second connection.
So a process remembers each place in the program where such a read, after an effect, has led to a write, and takes the lock there from then on.
**Still open:** the first request to come that way can still lose. Locking until a place is known to be harmless would hold the lock through a view's mail instead.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_request_whose_first_effect_comes_inside_a_transaction_is_not_left_half_done`, the two after
it, and SQLAlchemy's `test_a_request_that_cannot_be_repeated_takes_the_lock_and_is_not_left_half_done` and
`test_a_read_after_a_commit_takes_the_lock_once_it_has_been_seen_to_lead_to_a_write`. In `package.js`: "a handler whose first effect
comes inside a transaction".
What is still open is shown by `programs/sqlalchemy_request_left_half_done`, which is expected to fail.

**Cost.** Such a request runs twice as far as its first effect, even with no conflict, so an outside effect there that it has not declared is done
twice. It then holds up other writers. In Node a handler that catches the busy error fails once in each process. Speed was not measured.
