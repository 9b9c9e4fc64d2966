# SQLite's file format, once

Prefetching, `diff` and `blame`, and validation by rows each came with their own way to read a b-tree. That made three searches of a page, two
collations, two record encoders, two decoders, two cursors, two traits for a source of pages and four declarations of the greatest depth. A fix to one
would not have reached the others. Now there is one of each.

The callers do differ, so the shared parts take the difference as an argument:

- `Pages<E>` has the caller's error. Validation needs only "malformed", and an auditor is told which page.
- `Node::search` takes the comparison, and the caller counts its work there. So each work budget is as it was.
- `Cursor::next` takes a function that enters a child. Validation checks the page's sort there. `diff` passes over unchanged subtrees, and fetches in batches.

## The cost of sharing the search

The first shared search took a three-way comparison and stopped at an equal cell. We guessed that the compiler would make the same code of it. It did not.
These are milliseconds for 20,000 rows in pages of 4 KB in memory, in a release build, the best of 25 runs on a shared machine:

| | insert by rowid | find by rowid | insert in an index | find in an index |
| --- | --- | --- | --- | --- |
| before | 14.6 | 11.4 | 24.0 | 20.9 |
| three-way | 17.6 | 14.7 | 25.1 | 21.1 |
| two-way | 16.7 | 13.8 | 24.3 | 20.6 |
| two-way, with rowids compared in line (kept) | 13.5 | 9.7 | 24.0 | 20.4 |

Passing the row by reference changed nothing. A scan through the shared cursor takes as long as it did.

## Checking the editor

Debug builds check each b-tree page that a change writes: its cells are in bounds and in order, and every byte is in one cell, one free block or a
counted fragment. A plain assertion would let a tenant's made-up page cause a panic. So when a written page fails, the pages that the change read are
checked too, each alone and for their order across pages, and the assertion fails only if they were sound. Keys that differ only on overflow pages are
not compared, since reading those would change the read set and the work budget.

## What is still done in two ways

- `search.rs` and `tree/` each go down a tree and follow an overflow chain. `blame` must take UTF-16, and values of up to 2 GiB of which it may want only
  the start. Validation takes UTF-8, and refuses a row of over 4 MiB.
- Prefetching compares keys in the default order (`Row::place`), since neither the client nor a `Lookup` knows the tree's. So a `DESC` or `NOCASE`
  key still defeats it ([prefetch.md](prefetch.md)). It also has its own walk, over only the pages at hand.
