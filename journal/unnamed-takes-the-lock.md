# In Node, a transaction with no name takes the lock

## The problem

Node's requests share a connection. A write can join another request's open transaction, and be told that it is saved. On a local file that transaction can't lose, so the write is safe.
The package took the lock where a wrapper saw a text such as `BEGIN` on a connection of better-sqlite3 that was not Knex's. Independent tests found two ways past that, and a random sweep two more.

## Options

| option | outcome |
| --- | --- |
| Add each case to the wrappers. | Not done. The next driver or text would be unsafe again. |
| Give the extension `writers=one` under Node. | Not done. Every lone write would take the lock too, though the extension can run one again. |
| Have the extension lock every transaction that has no name, as `lockTransactions()` does. | Chosen. It needed no change of the extension. |

The wrappers now only make things faster. They give the name `concurrent` to a transaction of `db.transaction`, to one that Knex itself begins, and to one from a place whose earlier ones never awaited.
A text that they don't understand, another copy of better-sqlite3 and `node:sqlite` all get the lock.

- The sweep first passed on 0.2.0 for Knex and `node:sqlite`. Its rival gave up after 0.1 s, while the transaction still had its turn.
- A name overrides `lockTransactions()`, so a worker's wrappers must know of the main thread's call. They share one byte.
- A reader's plain `BEGIN` on `node:sqlite` would have kept all writers out for as long as it was open. It is named `yielding`, and lets go after some seconds.
