# Tools don't guess

`diff`, `sql` and `import` each gave a guess as a fact. Each now says only what it knows, or asks. The choices are about what is true, so there are no
timings.

## `diff` and renamed columns

Without proof, a new name in an old place was taken for a renaming. Where a column had been dropped and another added, the dropped values were given as the
new column's past. The guess is deleted.

Deleting it was not enough. A column that one side lacks counts as holding its default. So with `admin DEFAULT 0` renamed to `is_admin DEFAULT 1`, the one row
that went from 0 to 1 was the only one left out. An existing test showed that. Every row is now listed if two columns in one place have different defaults.

Five tested migrations that had a short diff by the guess now have a long one. Nothing could do better. Renaming a column and writing to it in one commit leaves
the same definition, rows and version as dropping it, adding another and filling that, which
`renaming_a_column_and_writing_to_it_leaves_the_history_that_replacing_it_does` shows. Pagefold sees pages and no SQL, so it has nothing else to go by.

## Defaults that no row stores

With `ALTER TABLE t ADD paid TEXT DEFAULT false`, SQLite 3.40 reads `0` in an older row, and 3.55 reads `'0'`. That was measured on one local file, without
Pagefold. So there is no one value for `diff` and `blame` to show, and it is no bug of theirs.

## Which SQLite `sql` uses

An index on `round(price, 2)` that one release fills can be corrupt for another, and nothing records which release the applications use. `sql` took the system's,
and printed a notice every time.

| option | |
| --- | --- |
| Always require `--sqlite`. | It breaks every use, though most migrations give the same on all releases. |
| Require it if the schema, before or after, has anything computed, or any indexed column with a default. | An indexed `DEFAULT 0` is in most schemas. And with `--no-transaction`, a look afterwards comes too late. |
| **Require it for a statement that changes a table with something computed.** | Chosen, and the only one built. |

The authorizer names the tables, through triggers too, and `cli/src/computed.rs` judges each. A new index is judged before it is saved. Every partial index and
every index on an expression counts, even `WHERE gone IS NULL`, since telling harmless expressions apart would be a new guess. The script that showed the bug
can no longer set its scene, because `sql` refuses it.

## What `import` refuses

It ran the built-in `integrity_check`, and called every finding damage. That refused sound files with their own tokenizer, collation or function. It also asked
the system's SQLite for a second opinion on index keys, which only added one more release to the guess. That is deleted.

Refusing only faults of structure would have let in a plain index that disagrees with its table, which is damage for every SQLite. So the check has two steps,
which run only if the whole check is not clean. First come pages and trees, with stand-ins for the application's code. Then each table is checked alone. A finding
in a plain table is damage, and any other is a warning.

This finds more than before: one index with the application's own function used to stop all indexes from being compared. It also refuses less. A truly damaged
computed or full-text index is imported as it is, with a warning, since it can't be told from a sound one that another release wrote. The two tests that expected
those refusals now expect the warning.
