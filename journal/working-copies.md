# What a purge can't find must not last

## The problem

Independent tests found erased rows in five places after a purge had succeeded. Each was a copy that had been made for some work, had a name, and outlived that work.

## Files of current pages

They had names so as to outlast a restart. That took a saved table, a shelf of closed files, a timer, and a rule for each way to miss a purge. Two of those rules were missing.
Now a file is made with `O_TMPFILE`, and all of that is deleted. A folder that 0.2.0 has left is deleted at the start, and again by each purge, which fails if it can't.

The cost is that a restarted server fills its files from the packs or their copies again. At most two are filled at a time, so that requests keep the pack store. That time was not measured.

## The forks of `fork` and `migrate --dry-run`

| option | why not |
| --- | --- |
| A database with no name | Routes, tokens, the extension and the log all go by names, and a rehearsal runs SQL through the extension. |
| A handler for Ctrl-C | It does nothing for a kill or a lost machine. |
| Delete it when its maker's link closes | A failover closes links too. |
| **Keep the name, and let the owner delete one that nobody reads** | Chosen. |

The maker reads its copy every 2 s, and the owner deletes it after ten looks without a request. Looks are counted, so a paused server deletes nothing. The server that forks takes the copy over at once, since
only an owner looks. Followers and backups pass over such names, and no other database can be given one. A purge waits 30 s for each that [may have its rows](bugs/rehearsal-fails-other-tenants-purge.md), and otherwise fails.
It also deletes those that an earlier `follow` has kept as dropped. At first the ending alone marked one, which [lost a user's fork](bugs/upgrade-deletes-fork-with-reserved-name.md).

## Integer keys

With a short window the purge cleared, slept and purged again, and never looked. Now every purge, in both regions, looks at the oldest version after its last step.
The oldest *stored* version can't be opened once it has expired, and lies between the oldest that could be opened before the purge and the oldest after it. So both are searched, and the purge is repeated if only
the first had keys. Holding that version open would have been exact, but would keep it from the purge. A busy database is read once more than before.

## A retirement's copies

An owner notes each put in the commit store, and a retirement did not. Now it does, in the first group, if the store is S3. A purge waits for the notes of its own packs alone, so the daily purge of others goes on.
A cancel adds the noted names to its list, since their originals may have been erased already.

## etcd's log

| option | why not |
| --- | --- |
| Overwrite or delete its files | etcd checks a chain of checksums, and the log may be the only copy of a commit. |
| Smaller files | Their size is a constant in etcd. |
| Turn the log over at each purge | 192 MB for each tenant and day. |
| **Turn it over when its oldest file is 12 hours old** | Chosen. |

The filler is a write whose guard fails, so it reaches the log and not the store. A busy group never needs it. A quiet one writes up to 384 MB a day on each member.
An earlier store that a member keeps may have the only copy of a commit, so it stays, and `status` and the purge name it.

## Relatives that share no pack

A follower, and a recovery in several runs, may give each database of a family its own copy of the packs. The purge looked for those only in a follower, and only among descendants. It now
[looks after a recovery too, and for any common ancestor](bugs/purge-misses-parted-relatives.md).
