# Migrating, creating and measuring many tenants

## The problem

With 300 tenants, an interrupted `sql` could not be run again, a fork of a template showed the template's past, and a tenant that only read looked idle.

## Migrations

The record of applied files is a table in each database, written in the step's own commit. A file beside the command, or a record in etcd, would be a second write that a crash can part from the first.
A commit's note expires with the history. Neither was built.

On seven shared cores, adding a column and updating four rows in 4,000 databases took 13 s in one run and 30 s in another. Finding that all were done took 2.0 s. A count over all of them with `query` took 1.8 s,
and 1.2 million rows at one instant 5.2 s.

A rehearsal on 200 took 41 and 44 s. Dropping a database that had just had the exclusive lock took 3.0 s, against 0.02 s otherwise: the drop held the manifest while its owner's drain waited to write that.
Holds now have a lock of their own. Such a drop then took 0.1 s, and a rehearsal on 16 took 0.5 s.

## Templates

A template that was made by emptying a tenant still has that tenant's rows in the unused parts of its pages. The first design copied it with `VACUUM INTO`, with stand-ins for the application's
collations, on the guess that a vacuum copies indexes as they are. It sorts such an index again, and the test found the copy in the wrong order. Commit e143caae
has that design. `create` now walks the trees and zeroes each byte that is in no cell, which needs none of the application's code.

## Statements' costs

Only the client knows which statement is running, so it reports. If each connection did so every five seconds and as it closed, rarely used and short-lived ones would send a report for nearly every transaction.
So a process sends about four small reports a second, and samples beyond that. What the measuring costs a statement has not been timed.

## Revoking

A revocation is a line of the keyring. A list in etcd would reach every server by itself, but would be lost in a recovery to a new cluster, which would bring the token back.

## An independent check

- **`migrate` would have applied SQL that undoes a step,** in other tools' layouts: after `-- Down`, in `1_a_down.sql`, and in Flyway's `U1__a.sql`. Those are now refused or left out. Steps in folders of their own were passed over.
  Of 23 variants of one file, 11 were applied just as they were written, and 12 refused. An error now names its line.
- **A template's copy had the words of deleted rows** in its full-text index. That index is now merged first, and the samples of `ANALYZE` are deleted.
- **Sound as they were:** scopes, `--no-create`, a token that is renewed and revoked under a follower, `query --at` after a recovery, and the console's list of 4,053 databases, which came in 2.2 s.
  Plain seconds since 1970 count as a version, and need an `@`.
- Adding a column to 4,000 databases took 29 and 40 s, beside writers that overloaded the seven cores. None of those got an I/O error, and all of their checks held.
