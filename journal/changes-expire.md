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

## What is left

A write that a server has sent to etcd before the expiry may arrive after it. For a drop that does no harm, since the owner has stopped, and whoever looks must replace the same record first.
For a new name or a setting it takes a stall between the server and etcd that begins within the request and outlasts the command. The cure would be a note of the coming write, which each look at a missing name reads and ends.
That is one more write for each creation, and one more read for each miss.

An application's own open that creates a database expires too, but does not wait for that. It would add to its busy timeout, and an empty database that comes late loses nothing.
