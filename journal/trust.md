# Auditing against writers and admins

[proof.md](proof.md) built digests against someone who alters the stores. A review then attacked the auditor with nothing but
tokens, and won six ways. They had three causes. [docs/auditing.md](../docs/auditing.md#whom-you-must-still-trust) has the result.

## Stored text is the writer's

`diff --sql` copied schema text into a script for the `sqlite3` shell. SQLite 3.40 reads only the first statement of a row in
`sqlite_schema`, so a writer could put `.shell …` after it. Honest text broke too: CR LF, a line with only `/`, an open comment.

| | |
| --- | --- |
| a lexer of our own, to find where the statement ends | rejected: it must agree with both SQLite's tokenizer and the shell's, in every release |
| write every definition into `sqlite_schema` as a value | rejected: nobody can review that script, and newer shells refuse it by default |
| run a definition only if SQLite, given an empty database, stores it back to the letter; write the others as values | chosen |

For example, `CREATE INDEX i ON t(a); DROP TABLE t` is stored back without its tail, so it fails the trial. The script then makes an
empty table, rewrites that table's row in the schema to be the index, and runs `REINDEX`. Apart from that, no line of a script starts
with anything that the shell obeys, even inside quotes. All other output is escaped where it is printed, and not where it is made.

Four things surprised us:

- There was a second way to run a command. `INSERT OR REPLACE` of a null into a `NOT NULL` column computes the column's default, and
  `DEFAULT (edit('x', 'sh …'))` runs a program in the 3.40 shell. `PRAGMA trusted_schema = OFF` stops it, but in 3.40 it also
  refuses every index and generated column that uses JSON. So the script refuses such a row, which only a tampered database has.
- The first trial passed a view that ended in an open comment, since newer SQLite trims the `;` that the comment had swallowed. The
  trial now also needs a second statement to be seen after it.
- SQLite takes `TABLE` for `table`, and a blob for text, in the schema. We did not, so a table could hide from `diff`.
- Reading such rows was not enough. `DROP TRIGGER` deletes only a row that says `trigger` and has the name to the letter. A row that said
  `TRIGGER` stayed, came back when the script reloaded the schema, and ran `edit`. So there is now no script unless every row of both
  schemas names its object as SQLite would. Since that was the third way in, the docs also have the script run with `-safe`.

## A digest covers content, and answers come from indexes

`at` searches the times in layers' headers, `diff` reads lists of changed pages, and `blame` believes the version that each page is
filed under. None is in a digest, and an admin can edit all of them in a backup and recover it.

| | |
| --- | --- |
| put them in the digest | rejected: they change with every merge, and digests that were written down must stay good |
| check each layer as a recovery brings it in | rejected: a recovery in place would have to read everything, and it misses whoever can write to the stores |
| have the command read every page at every version | rejected: pages times versions |
| the command holds each answer against the digests, and the owner checks that the indexes are sorted and true | chosen |

The command looks up each commit's first and last microsecond. With `--all` it also requires that each page which a commit wrote is
in its list, that the free pages are exactly the absent ones, and that a page said to be unchanged is so. That is a sample of the
questions that can be asked, and we first thought it enough. It is not: file the true content of a page under version 2 in a later
layer, and a false one under version 5 in an earlier layer, and nothing leads the command to version 5. So the owner reads each
layer once (`history/layer/indexes.rs`). If it is in order, every lookup is a search of one sorted list, and the sample settles the rest.

On 10,003 commits and 21 MB, `verify --all` took 1.4 to 2.0 s before and 2.2 to 2.6 s after, and `verify --digest` alone 0.02 to
0.06 s before and 0.06 to 0.11 s after. Those are three runs each at a load average near 90, on data and a digest from the earlier
release, and the new build was at `opt-level` 1. So they are an upper bound. A history of many gigabytes was not measured.

We did not make `diff` and `blame` check these things themselves, since their point is to read little.

## A recovery is an admin's word

An admin can recover a backup into a server of their own, commit there under any subject, and recover that into the real cluster.
Signing commits with a key of the cluster's would show it, but that key would have to outlive the cluster and be kept from its
admins. We mark what came in instead. The server already puts a gap after whatever it adopts, so the mark needs no new record and
holds for earlier recoveries. Only a fork needed one, since a fork from before the gap would have shed it.

`recover` also uploaded the log's objects under any name, and readers kept one entry for each time and nonce. So a forged twin
replaced the real entry. Now the server names what is uploaded, as recovered, and an entry gives way only to one that says all the same.

For the log's chain we weighed three places:

| | |
| --- | --- |
| the reader hashes the entries in order of time | rejected: a late entry, an outcome or a recovery would look like tampering |
| each entry is linked as it is made | rejected: every admin's request in the cluster would contend for one key |
| each batch is linked as it moves to the pack store | chosen: one compare-and-swap for each server in 20 s |

A batch can name several before it. That one rule takes in the objects of the earlier release, the batches of a recovered log, and
the old chain when the commit store is lost or goes back: before a digest is given out, a batch names all that no other does. At
first each server remembered the recovered batches that were still to be named, and a restart left them out for good.

What a client uploads must not be able to harm what is there. A recovered object's name has its digest, because two batches with one
XXH3 take ten lines to make, and the second would overwrite the first. And the chain takes in no recovered batch that follows a
missing one, which would have failed every later `verify --cluster`.
