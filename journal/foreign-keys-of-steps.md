# A step's foreign keys are never guessed

## The problem

`migrate` runs other tools' files. sqlx and Prisma run them with foreign keys on, and Alembic with them off. Drizzle has them off through libSQL, and on through better-sqlite3, where its own
pragma does nothing inside its transaction. With them on, `DROP TABLE` deletes the children's rows, and steps are written for one or the other. The command ran all with them off.

## Options

| option | outcome |
| --- | --- |
| Tell the tool from the folder. | Not built. Alembic's and sqlx's files are both plain numbered SQL. |
| Run each step both ways, and compare. | Not built. It doubles the time under the lock, and `random()` would differ. |
| Count orphans before and after each statement. | Not built. An insert of one row would scan its table twice, and `REPLACE` leaves no orphan though it cascades. |
| Run writes with the keys on and deferred, and see whether one acts. | Chosen. It scans nothing. |

With no choice, a write is refused if it has changed more rows than its own and SQLite has compiled a key's action into it, or if a key is broken at the end. `DROP TABLE` runs with them off, and is refused
if a child with an action has rows. Other children are checked once the step has ended, by when a rebuilt parent is back.

A file's record has its hash, so one that some tenants have had can't be edited. That is why the choice is an option too. An `ON` after the file's own `OFF` puts back what was there,
since that is what Prisma and Drizzle mean by it.

The rule errs towards refusing. A trigger's rows can't be told from a key's, and a step may delete later what a key would have deleted. The sweep met that once in 300 steps.
