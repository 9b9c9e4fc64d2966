# In Node, a transaction with no name takes the lock to write

## The problem

Node's requests share a connection. A write can join another request's open transaction, and be told that it is saved. On a local file that transaction can't lose, so the write is safe.
The package took the lock where a wrapper saw a text such as `BEGIN` on a connection of better-sqlite3 that was not Knex's. Independent tests found two ways past that, and a random sweep two more.

## Options

| option | outcome |
| --- | --- |
| Add each case to the wrappers. | Not done. The next driver or text would be unsafe again. |
| Have the extension lock every transaction that has no name from its start, as `lockTransactions()` does. | Built first, and taken out. See below. |
| Give the extension `writers=one` under Node. | Chosen. A write takes the lock, and a reader holds nobody up, as in WAL mode. |

The wrappers now only make things faster. They give the name `concurrent` to a transaction of `db.transaction`, to one that Knex itself begins, and to one from a place whose earlier ones never awaited.
A text that they don't understand, another copy of better-sqlite3 and `node:sqlite` all write under the lock. A lone write still runs beside others if the extension can run it again, which one with `RETURNING` can't.

## Wrong at first

- `writers=one` was passed over in the belief that every lone write would take the lock. It does not.
- With the lock from the start, a reader of `node:sqlite` kept all writers out, so its `BEGIN` was named `yielding`. An independent tester found that such a lock lapses unnoticed after 5 s, and a later write was confirmed without it.
  Two connections of one process also stopped each other for 5 s, and a URI with no `writers` was not covered.
- The sweep first passed on 0.2.0 for Knex and `node:sqlite`. Its rival gave up after 0.1 s, while the transaction still had its turn.

A name overrides `lockTransactions()`, so a worker's wrappers must know of the main thread's call. They share one byte.
