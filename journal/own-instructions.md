# Following the program that really runs

A dry run is worth something only if it follows the program that SQLite runs. This is how we get that program, and what
keeps the reading of SQLite's private memory from harming the application. The code is `crates/sqlite/src/internals`.

## The problem

The first design compiled each statement a second time, as `EXPLAIN`, on the application's connection, and kept the listing
until SQLite said that it had prepared the statement again. A reading of 9bf803e found three things wrong with that.

- **The second compilation can differ from the first.** `sqlite3_prepare_v2` builds a bound `GLOB` pattern into the plan, and the
  legacy `sqlite3_prepare` does not. Such a statement was validated by the rows that its first pattern named, for ever after. Two
  writers could then each add a name "unless one like it exists".
- **Compiling has effects.** `EXPLAIN`, while a virtual table's module was connecting, made SQLite 3.40 take a stale schema for a good
  one, and say "no such table". Authorizers and progress handlers saw our queries too.
- **A listing was recognized by its statement's address,** and by a trace event that said when a new statement had taken it.

## The options

| | |
| --- | --- |
| Keep `EXPLAIN`, and hold each row against the statement's own array. | To compare `p4` takes all the knowledge that decoding it does, and the effects of compiling stay. Not built. |
| The `bytecode()` table, or `sqlite3_stmt_explain`. | The first needs a build option, and the second 3.43 and a statement that is not running. Both give `p4` as text, which rounds reals and does not say which trigger is called. Not built. |
| **Decode the statement's own instructions.** | More private structs, but they have not changed from 3.40 to 3.55. Nothing need be compiled on the application's connection. |

Decoding also let us delete three guesses: a parser for the text of `p4`, a rule against collations with misleading names, and
a search of `PRAGMA function_list` by name. An instruction now says which function it calls, and whose that is.

## What makes it safe

**Declare, then prove.** The first design searched a statement for its pointers, by following every word that pointed somewhere
near. That read past the end of a block, and branched on words that SQLite had never set. Now the fields are declared. In a scratch
connection the numbers among them must agree with the public functions before any pointer is followed. Then four sample programs,
which have every type of `p4`, must decode to what `EXPLAIN` lists. If anything differs, the process validates by pages.

**The numbers are learned.** Those of opcodes and of the types of `p4` change between versions. We write each number in turn into
an instruction of our own `EXPLAIN SELECT 1`, and read its name.

**SQLite rewrites instructions as it runs them.** `String8` becomes `String`, `AggStep` becomes `AggStep1`, and `Init` and `Once`
count in `p1`. Those are all that we found in the sources of eight versions. They are undone, so a listing is the same at any moment.

**One pointer can dangle.** A STRICT table's types are in the schema, which SQLite may free without telling the statement. So we
make the check of cookie and generation that the statement's own `Transaction` would, and look only if it passes. No other pointer
into the schema is followed.

**A kept program is compared, not recognized.** Each use decodes the statement again and compares all of it. That rests on no event
and on no address.

## The one guess

After a change of the schema, SQLite prepares a statement again and runs it without telling the trace callback. Its program must be
planned before it exists. Our first try let that one run go by pages, and a test showed it losing to a writer of another row.
So there, and only there, we compile the text ourselves (`programs::predict`). The guess counts only if the second run turns out
to have the very same instructions. It is not made unless SQLite has really dropped the old schema, which it puts off while
a module is connecting.

## What is still trusted

- That a build with a version number that we know has that version's opcodes and meanings. `scripts/dry-runs` tests nine.
- That the scratch connection has SQLite's own collations. An automatic extension could replace one there. It is noticed if it has a
  context, or sorts a dozen samples differently.
- That a function which the application declares deterministic does not read the database.

## The dry run's budget

A dry run takes paths that SQLite never does. One followed a recursion that doubled a text, until the process was out of memory:
opcodes were counted, and bytes were not. Now one budget of 40 million (`bytecode/src/budget.rs`) is charged for each instruction, for
each value that an instruction looks at, by its length, and for all work on trees. A call of one of SQLite's functions is paid for
beforehand, by the product of its arguments' lengths, since `replace` can make 16 MB of two texts of 4 KB.
