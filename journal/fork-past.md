# Who may read a fork's past

## The problem

A fork lists its parent's layers, so it has all of the parent's history. A token was checked only against the fork's name. An independent check
made a template from one tenant, emptied it, and forked a second tenant from it. `blame` with the second tenant's read token then gave the first
tenant's rows.

## The options

None was measured, since they differ in what they allow and not in speed. Only the last was built.

| option | why not |
| --- | --- |
| A fork's history begins at its fork, for everyone. | It is the simplest: collection's horizon starts there. But the documents promise a shared past, and stored forks would no longer open whole. |
| Cut the history only if the fork crosses a scope. | There are no scopes at the time of the fork. A token can be made later for any name or prefix, so every fork crosses some scope. |
| Only a token for `*` reads the inherited past. | It needs one number and no names. But a tenant who forks `acme/shop` as `acme/trial` loses a past that is its own. |
| **A fork records the databases that it descends from, and each token reads as far back as it covers them.** | Chosen. |

## The design

`history/src/origins.rs` keeps the list in the manifest's extras, so checkpoints, backups and recoveries carry it. `server/src/sight.rs` turns it
into the first version that a scope may see.

The check is where a request is admitted, and not in `locate`. That was the first plan, and it is not enough: `Fetch`, `Prefetch` and `Trace` name a
version without locating it, and a commit's deltas are applied to the pages of whichever snapshot it names. The match over requests has no
catch-all, so a new one does not compile without a decision. A database that is no fork pays for a look at an empty list.

The version that was forked has the parent's subject and note. They are taken off, and so is its proof, since a digest can't be checked without
them. `verify --digest` therefore excuses the oldest commit for having none. The first attempt subtracted one from every count of such commits,
which a test of forged answers caught.

## Forks that exist already

They have no list, and neither has one whose manifest a server of protocol version 4 has rewritten. The parent's name is not to be had without
searching the cluster's log, which an admin can add to by a recovery. So their inherited past is for `*` alone. Where it ends is found at each
takeover until it is saved, as the latest of four signs:

- The last commit that is dated before the database was created.
- The last layer that another database has written. That needs no clock, but merges remove it, and so does a recovery from a backup.
- The last commit that a lender has too. That is exact, but needs the parent, and does not outlast a recovery.
- The version in the fork's entry in the cluster's log, which formats 3 and 4 have. A forged entry can only hide more. The parent may have gone on between
  the entry and the fork, so if that version is dated ahead of the creation, the next minute's commits are hidden too. `recover` brings the log in before the databases for this.

The first two were all at first. With them, a fork of 23cab19 that had merged its layers showed a deleted row of its parent's, which was dated two minutes ahead.

What is found goes into the next manifest, so that later merges and recoveries lose nothing. If a sign can't be read, that owner hides all that is folded, and saves nothing.

Two cases remain, and both need a wrong clock. A recovered database whose first commits are dated before its own creation hides them from scopes narrower than `*`.
And if a fork's parent and its entry are both gone, its bytes are those of a fork that was made at an earlier version and made the misdated commits itself. So once the dates show
that such a database is a fork at all, all that it had at its first takeover by this release is [for `*` alone](bugs/old-fork-shows-misdated-commits.md).

`recover --only` met this case for every old fork, since the whole log would put other databases' entries in a cluster for good. It now brings in just the entries of the forks that it recovers (`recover/fork_entries.rs`).

## What an independent check found

| hole | cure |
| --- | --- |
| `Trace` read a page's last content whatever the file's length. A page that `VACUUM` has cut off is never marked free, so a read token for the fork got rows that were deleted, with `secure_delete`, before it was made. A first try with `DROP TABLE` showed nothing, since that frees the page. | A page's history ends at the file's length, as a read does. |
| An old fork was known by its lenders. Recovered from a backup without its parent it has none, and showed all of the parent's past, under a right clock. | A recovered database is looked at too. |
| A refused fork named its target, in its detail and its reason, to tokens that cover only the parent. | Both are taken out. |

Nothing was found on a replicated cluster, or in a plain upgrade from format 4. A token can still learn the size of the inherited packs.

## What a fork can't hide

Its first version is whole pages, with whatever SQLite left in their unused space. A copy of a local file has the same. `secure_delete` and `VACUUM`
on the template remove it.
