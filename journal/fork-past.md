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
takeover, as the later of two signs:

- The last commit that is dated before the database was created. It costs one read if a merge has joined the parent's last layer with the fork's
  first, and none otherwise.
- The last layer that is still in another database's folder. That needs no clock, but merges remove it, and a recovery makes it true of every layer.

Two cases remain, and both need a wrong clock. If the parent's last commits were dated ahead of the fork's creation and the fork has since merged
those layers or been recovered, those commits count as the fork's. And a recovered database whose first commits are dated before its own creation
hides them from scopes narrower than `*`.

## What a fork can't hide

Its first version is whole pages, with whatever SQLite left in their unused space. A copy of a local file has the same. `secure_delete` and `VACUUM`
on the template remove it.
