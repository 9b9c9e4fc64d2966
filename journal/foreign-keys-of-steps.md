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

With no choice, a write that has changed more rows than its own is undone and run again with them off, and is refused unless it then changes as many. So is one that leaves a key broken at the end. `DROP TABLE` runs with them off, and is refused
if a child with an action has rows. Other children are checked once the step has ended, by when a rebuilt parent is back.

A file's record has its hash, so one that some tenants have had can't be edited. That is why the choice is an option too.

After the file's own `OFF` and `ON`, writes obey the `ON`, and `DROP TABLE` does not. That is what Drizzle's generated steps mean, and they need no option.

The rule errs towards refusing, since a step may delete later what a key would have deleted. The sweep met that once in 300 steps. It looks only at the main database's keys.

## Wrong at first

An independent tester broke the first form in four ways.

- It told a key's changes from a trigger's by what the authorizer had heard. A trigger that led back to the statement's own table cascaded unrefused, and ordinary triggers had harmless steps refused. Hence the second run.
- It took the `ON` after an `OFF` to put back the earlier setting for all statements. So `OFF; …; ON; DELETE` left orphans, and no one choice suited a folder with Drizzle's generated and custom steps.
- A stray `;` was taken for a statement's first word.
- With `--no-transaction`, a dropped parent's children were checked after the file's own `COMMIT`.

A second tester found that the second run saw the first's `last_insert_rowid()`, so an item was saved under another order (`tenants/step_saves_second_runs_values`). That is now put back.
A statement with `RETURNING` or `changes()` is not run twice, and needs a choice. Equal counts can still hide different rows, if a trigger moves the very children that a key would delete. Those are the rows of keys that are off.
