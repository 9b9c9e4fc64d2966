# Migrating, creating and measuring many tenants

## The problem

With 300 tenants, an interrupted `sql` could not be run again, a fork of a template showed the template's past, and a tenant that only read looked idle.

## Migrations

The record of applied files is a table in each database, written in the step's own commit. A file beside the command, or a record in etcd, would be a second write that a crash can part from the first.
A commit's note expires with the history. Neither was built.

On seven shared cores, adding a column and updating four rows in 4,000 databases took 13 s in one run and 30 s in another. Finding that all were done took 2.0 s. A count over all of them with `query` took 1.8 s,
and 1.2 million rows at one instant 5.2 s.

A rehearsal on 200 took 41 and 44 s. Dropping a database that has just had the exclusive lock takes 3.0 s, against 0.02 s otherwise: the drop holds the manifest while its owner's drain waits to write that.

## Templates

A template that was made by emptying a tenant still has that tenant's rows in the unused parts of its pages. The first design copied it with `VACUUM INTO`, with stand-ins for the application's
collations, on the guess that a vacuum copies indexes as they are. It sorts such an index again, and the test found the copy in the wrong order. Commit e143caae
has that design. `create` now walks the trees and zeroes each byte that is in no cell, which needs none of the application's code.

## Statements' costs

Only the client knows which statement is running, so it reports. If each connection did so every five seconds and as it closed, rarely used and short-lived ones would send a report for nearly every transaction.
So a process sends about four small reports a second, and samples beyond that. What the measuring costs a statement has not been timed.

## Revoking

A revocation is a line of the keyring. A list in etcd would reach every server by itself, but would be lost in a recovery to a new cluster, which would bring the token back.
