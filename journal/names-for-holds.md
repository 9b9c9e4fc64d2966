# Names for holds

## The problem

The sequencer knows a holder by its link and its handle. With relays a connection has several links, and a message can lie on one or be lost with it. So the owner had to infer which hold a message
meant. It inferred wrongly in [a claim](bugs/claim-takes-an-earlier-lock.md), which lost a returned row, and in [`locks --end`](bugs/frozen-holder-is-said-to-be-ended.md). And a hold that its connection had
left behind stopped all writers for 3 s, that connection too.

## Who gives the name

| option | why not, or why |
| --- | --- |
| No name: never swap a lock that the claimant has on its own link | It mends the two scripts, but a late claim and `End` of the last statement can still take and free the next one's lock. Not built. Its safer form, "the connection's latest grant", serves clients of 0.2.0. |
| The owner, in its answer | A grant whose answer is lost has a name that nobody can use. Two answers would change, and a new owner would have to avoid the last one's names. Not built. |
| **The client, in its request.** Chosen. | The name is the process, the handle and a number that rises with each *try*. It exists before the grant, means the same to every owner and relay, and is stored nowhere. |

Since the numbers rise, one rule covers all that is left behind: any message with a number frees the connection's holds with lower ones, and a late request with a lower one is refused.
The owner remembers each connection's number for 10 s. Only time rests on that memory: a claim fits no hold but its own in any case.

The number travels in an envelope, `Request::Named`, so no step has changed and none is copied. A grant has no new round trip. A client that turns to another link says once more that its last hold is over,
in the same packet as its next request. A commit carries the name too, and brings its hold to its own link, where it could otherwise have waited for it.

A trunk does not say which version its owner has, so a relay passes names on only once the upgrade is complete.

## When an end has succeeded

The first plan was for the owner to refuse an ended name, and for the command to succeed on that. It can't be made true. A holder may have passed its last check and be frozen between the commits of two
files, and refusing its part would save half. A holder that has written only an attached file sends no commit at all. So only the holder's word counts, and the order is kept for a holder that returns.
A new owner does not inherit it, which is why the command fails when it has no word.

At first a hold that was over within a second was no failure, so that the command would not mostly fail on a database with short holds. That was wrong: it
[exited with 0](bugs/end-succeeds-without-word.md) for a transaction that was then saved. Now it fails there too.
A client of 0.2.0 has no such word. To take its `End` for one was [wrong too](bugs/older-holder-is-said-to-be-ended.md).
