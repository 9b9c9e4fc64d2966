# Classifying a request once

## The problem

A transaction has 24 kinds of request. Fourteen functions in nine files each sorted them for one purpose: the access that
they need, their memory, their queue, whether an expired token may still send them, and so on. Most had a catch-all. A new
request compiled, and was taken for a small read that costs nothing and is owed to nobody. The three forms of a commit
were listed again in six places.

## Options

| option | for | against |
| --- | --- | --- |
| Remove the catch-alls, and keep the functions. | It is the smallest change. | A new request needs fourteen edits, and nobody can see all that is true of one request. |
| One match that gives a profile, with the wire's enum passed on. | It adds no types. | The owner still has three commits and two reclaims, and a follower would be handed requests that it can't serve. |
| **One match that gives a `Step` and its `Profile`.** | The wire's history ends there. `Step::Read` is all that a follower needs. | The variants are written twice. |

`Step::of` is that match. Each arm starts from the profile of its family and names only what differs, so an arm is a few
lines. `Profile::of_chore` and `Profile::of_cluster` do the same for the other requests. The session, the admission queue and
the backlog read the profile.

The client has one question of its own, whether a request carries the note. `may_commit` answers it, with no catch-all.

## What changed in behaviour

- A notice, such as `Renew`, no longer enters the backlog. It used to be counted in and out again within one call.
- A step for a database that the server does not own is told so even if its tenant has no room. It used to be charged first.
- The cost of a step is worked out before the token is checked. That takes time in proportion to its bytes, as decoding has.

No gain in speed was expected, and none was measured.

An independent check compared each arm with the functions of 23cab19, for access, expired tokens, memory, queues and the backlog. It found no other difference.
