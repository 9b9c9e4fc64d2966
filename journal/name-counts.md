# Order comes from counts

## The problem

A client that gets no answer asks another server, and the first may still have the request. Three bugs came of that and of dates:
[a late open made a database after its drop](bugs/paused-server-creates-database.md), [a refused `undrop` was carried out](bugs/refused-undrop-is-carried-out.md), and
[`undrop` took the wrong drop for the last](bugs/undrop-takes-earlier-drop.md). Going through the other requests showed more of the kind. A late `fork` was made after it had been
refused, a late `drop` undid an `undrop`, a late `drop --forever` outlasted the hold that had refused it, and a late `retention` or `set` replaced a newer value.

## The design

Every request that changes a name or a database gives the name's count, and raises it. It is first sent without one. The server answers with the count, unless
there is nothing to change, so an open of an existing database takes one round trip as before. A change takes two. The counts are in the first group, which
each of these requests wrote to already, for the name or for the cluster's log.

| request | when the count rises | what stops a server that is paused after that |
| --- | --- | --- |
| create, `fork`, `undrop` | in one write with the name, or else before the refusal is sent | It is the same write. |
| `drop`, `retention`, `set`, `hold` | first | The owner's epoch. One owner makes them in the order of their counts. |
| deleting a dropped or lost database | after its record has been read | The write names that record or id. |

`import` and `restore` create by an open and write by a commit, whose id is barred before the client gives it up. `gc` and `move` do nothing that a server may not do unasked.

A drop notes the count as it frees the name, and `undrop` takes the highest. That goes in the record which already said that the name was freed. Version 4 reads that
record as having no value, so nothing waits for the upgrade.

## The options

They differ in what they allow, so none was timed. Only the chosen ones were built.

| option | |
| --- | --- |
| A key for each name. | Every refused name would leave one, without bound. Deleting it would bring an old count back. |
| A key for each name that has had a database, and the scope's tally for the rest. | Creating and deleting in a loop still grows it, and a request needs two counts. |
| **65,536 keys, chosen by a hash under the cluster's secret.** | Chosen. Names that share a key cost each other a round trip if both change at once. A tenant who polls very many names can tell that some name has changed, but not which or whose. |
| Raise the count first for every request. | Hundreds of processes open a new name at once, and each would stop the one before it. |
| A request that only reads the count. | It would make three round trips of a creation, since the open has to fail first. |
| Date each drop after the last of its name. | It would outlast a recovery. But one wrong date would be handed on to every later drop, and checkpoints go by that date. |

## What is left

- A command that times out can't know what became of its request. That may be carried out until the name's next change, and never after it.
- A request of version 4 gives no count, and a server of version 4 raises none. Between them the old guards hold, `undropped/` and `forked/`, and no more.
- A drop that version 4 made or a recovery brought has no count. If a name has such a drop, its drops go by their dates.

## A fork that said its own name was taken

A repeated `fork` knows its work by the new id, which is a hash of the request's nonce and the cluster's secret. Version 4 used 0 for the secret until its upgrade was complete, and version 3
no hash at all. So an attempt before a restart that completed the upgrade and one after it drew different ids. This release always uses the secret, and runs only beside servers that do.
`a_fork_that_is_asked_for_again_after_a_restart_knows_its_own_work` holds it to that. The cause is from reading the code, and the old fault was not reproduced.

## What an independent check found

**A drop could happen twice.** If its answer was lost and the database was undropped before the client asked again, the client took a new count and dropped it again.
All tries of a command now share a count. A count that has moved proves nothing, since names share them, so the server looks for a drop of that database which noted a
higher count than the request gives. That needs no new record. It reads a database's first thousand drops, and a server of version 4 does not look.
The test is `a_drop_whose_answer_is_lost_is_not_made_again_after_an_undrop`.

**`drop --forever` slows down if one name is created and deleted in a loop.** It asks the pack store about each deleted database of the name, whose record stays for at least
ten minutes. In a debug build on a busy machine it took 0.04 s at first and 0.14 s after 200 rounds. That is left as it is.

These showed nothing, on a lone server:

- 200 processes that open one new name, with both releases' extensions, and 2,000 names that 40 processes create side by side.
- 30 forks of one parent at once, 20 forks to one name, of which one succeeded, and 40 changes of one window.
- The same forks and changes, and drops and undrops, with the previous release as the server or as the command.

`Dropped::Clear` was only read. It checks the token's scope, and then deletes through the orphan scan's own functions and by its clock. That one tenant can't starve another was
not tried. It rests on the secret in the hash.

Two changed tests had become weaker, and were put right. Every raw request of the security tests was repeated if the commit store was silent, which would hide a stall that a
tenant causes. Now only one read of the log is. The test of a drop that is dated ahead no longer ran `undrop --id` where it is advised. The failing proxy, the test of a token
without TLS and the simulation's clients are as strict as they were. The simulation gives no counts.
