# A request whose first effect came inside a transaction was left half done

**How it showed.** `programs/request_left_half_done`: under `ATOMIC_REQUESTS` a payment was saved in another database, the order lost a conflict, and
the request could not be repeated. Node had the same gap, and SQLAlchemy never took the lock at all.

**Cause.** Only a transaction that began after the effect took the lock.

**Fix.** Work that can't be repeated takes the lock for every transaction, even one that SQLAlchemy begins by itself for a read
(`programs/sqlalchemy_request_left_half_done`). An earlier fix guessed from the place in the program, so the first request to come each way could lose.
Before an effect, each open transaction on another database takes the lock, with `PRAGMA pagefold_take_lock`. If another writer has got ahead, the
attempt is unwound and begins again under the lock. If it can't be, and the transaction is sure to lose, the effect is refused.
A transaction that has only read gives our lock up, with `PRAGMA pagefold_release_lock`, and is then validated as usual: for the request's own second
connection, at the request's end, and after 1.5 s if nothing says that it will write. Otherwise a reload after a commit would stop all writers while a view sends mail.

**Still open.** One that has made way can lose, with an error (`programs/reader_that_made_way_loses`, which is expected to fail). What it has read is with the
program by then, so the only cure is to keep the lock, and with it the false busy errors that making way prevents.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_request_whose_first_effect_comes_inside_a_transaction_is_not_left_half_done`, the four after
it, and SQLAlchemy's `test_a_request_that_cannot_be_repeated_takes_the_lock_and_is_not_left_half_done`, `test_a_read_after_a_commit_takes_the_lock` and the four
after that. In `package.js`: "a handler whose first effect comes inside a transaction".

**Cost.** Under SQLAlchemy, a request that reads after a commit, or has a read open on one database as it writes another, holds up the other writers
until it ends, for up to 1.5 s. That is most requests that write, unless `expire_on_commit` is off. A request that begins again runs twice as far as its first
effect, even with no conflict, so an outside effect there that it has not declared is done twice. In Node a handler that catches that busy error fails once
in each process. In one rough run, nine Flask threads that each changed the same row and reloaded an object served 233 requests where they had served 423.
