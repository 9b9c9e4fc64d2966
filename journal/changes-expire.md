# Every change expires, and names its database

## The problem

A name's count keeps a late request from undoing a later one. It does nothing if there is no later one: a caller that was told "unknown" looked, found its database, and
[lost it a second later](bugs/unknown-drop-comes-later.md). A sweep that stalls each request of each command in turn showed the same for `create`, `fork`, `hold`, `retention` and `set`.

## Options

| option | why not |
| --- | --- |
| The command raises the count before it gives up | It gives up because it can't reach the cluster. |
| Whoever looks raises the count | Each open would be a write. |
| Cancel the server's task at the expiry | A manifest that is half published is worse than a late one. |
| **An expiry by the server's stopwatch, as for commits** | Chosen. |

The first attempt has no count and changes nothing. Its answer brings the count and the stopwatch, so the expiry costs no round trip. An attempt lives for what is left of the command's timeout.
One that has expired gets `Recount`, which already means "nothing was done, send it again". A fork may have to fold for longer than the timeout, so the next attempt lives twice as long as the slowest answer took, up to a minute.
A command waits for its unanswered attempts to expire before it fails. The gateway waits that minute itself if its child has been killed.

The server checks before it raises the count, before it begins the work, and directly before the write that gives a name or begins a drop.

A change used to be repeated under whichever database had got the name, if its own had been dropped. It now looks the name up once. A command of several steps uses `Admin::expecting`.
`create` has a request of its own, whose id has the mark by which a fork already knew its own work.

## A write that has left in time

A write that a server has sent to etcd before the expiry may arrive after it. For a drop that does no harm, since the owner has stopped, and whoever looks must replace the same record first.
For a new name it did: with the link to etcd stalled, `create` gave up, the name was found missing, and then it had a database. So `create`, `fork` and `undrop` note the name first. Whoever finds it missing and noted waits
two seconds for the write, and then raises the count on which that depends. The note is read before the name's last read, or a write could land in between.
That costs two writes for each of those commands, and one read for each open of a missing name. `tenants/late_write_to_etcd_gives_no_name` shows it.

An owner repeats a write of its manifest whose outcome it does not know, at its next use of that. So a setting could appear long after its command had failed. Once a change has failed so,
the owner completes it before it shows any setting.

## What is left

`list` does not read those notes, so only a look at the name itself is final.

An application's own open that creates a database expires too, but does not wait for that. It would add to its busy timeout, and an empty database that comes late loses nothing.
