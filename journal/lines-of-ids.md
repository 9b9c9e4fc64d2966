# Lines of exact ids that do not collapse

The figures are single runs on a machine that was busy with other work. Trust their ratios, and not their last digits.

## The problem

An exact id is right only if every id before it gets used. So when one holder took another number than it had foretold, all behind it
lost. They came back at once, formed a line as long as before, and lost again. With 200 writers, 30 to 42% of all attempts were lost, and
through Django 41 to 69%. Two tables made it worse: writers who came to them in different orders each waited for the other.

## The options

| | for | against |
| --- | --- | --- |
| Let one writer hold a table's ids at a time | never loses | one commit for each durable write, even where counts never vary |
| Renumber the rows at the commit | nobody waits | the application has seen the ids |
| A fixed limit on the line | simple | too short for uniform inserts, or too long for the others |
| **A window that losses shrink** | one rule for both | takes some hundred commits to settle |

## What was built

A writer that waits before its first insert can't lose by that, and is at hand to fill a vacancy. So most waiting is moved there
(`scheduling/rowid_allocations/`).

- **Commits earn credit, and dropped holders spend it.** At 64 commits for each drop, losses stay near 1.6% however often a line is made void.
  That leaves room under the 5% that we allow for all causes.
- The window also closes while the holders behind a commit only wait for something else.
- A vacancy is filled before anything else, and a dropped holder is told at once, so that it takes no more ids elsewhere.
- Tables whose lines have been in a deadlock share one queue, and give out their ids in one order.
- A loss for wrong ids teaches neither range locks nor the limit on concurrency, since neither would have helped.
- A silent holder is waited for eight times as long as is usual in its database. A fixed lease dropped live ORM writers on a loaded machine.

All of it is advice. The validator still refuses a commit unless the table's highest id is the one that it took for granted.

| 200 writers | before | after |
| --- | --- | --- |
| attempts lost, with a varying number of rows in two tables | 30 to 42% | 2 to 4.8% |
| `hot` with `AUTOINCREMENT`, of the same with random keys | 0.90 | 0.90 |

Where counts vary, writers still take turns: nobody can know the next exact id sooner. [Ordered ids](ordered-ids.md) are the cure for that.

## What went wrong

Waking a holder's followers whenever it asked again made two waiting writers wake each other for ever. The sequencer's random tests found it. Followers are now woken only when something has changed.
