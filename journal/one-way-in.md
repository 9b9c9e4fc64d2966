# One way in to the sequencer

## The problem

At aebd363, twelve files of `server/owner` took the lock of the owner's state in 65 places, and called some 50 methods of the sequencer themselves.
Each place had to remember to take the sequencer's decisions afterwards. Several started tasks while they held the lock. Admission took the lock to ask who has a reservation, and so
could wait for a commit to be judged. A thread for the sequencer, or relays that send requests in batches, would have had to change every one of those places.

The [simulation](simulation.md#writers-that-take-turns) was taught to lock, take ids and stage first, since it would have missed a mistake in this change.

## What was chosen

The state is private to `owner/serial`. Two functions take its lock: `Serial::apply`, for one input, and `Serial::judge`, for the requests that wait in line. Both fill in a `Decided`, with the
answers that are due and the tasks to wake. The module has no `async` and no `spawn`, and it is given `&Owner` without its `Arc`. `scripts/check-core` keeps it so.

A commit makes the visits that it made before: its own, and its batch's `TakeBatch` and `Saved`. Inputs are values on the stack, and the calls are static.

## Options

None of the others was built, so the reasons are from reading.

| option | why not |
| --- | --- |
| One enum for all inputs, and one for all results | Every caller would match on a result that it knows the variant of, with an `unreachable!` for the rest. So `Input` has those with no result, and each `Question` is a type with its own answer. |
| Results as fields of `Decided` | A reclaim's answer would then be delivered with the others that are due, and could wait behind their tenants' throttles. Today it passes them. |
| A method of `Serial` for each use | It is shorter, but a method call can't be put in a queue for another thread, and each would again have to remember the decisions. |
| A visit that takes a closure | The closure sees the sequencer, so nothing is hidden. |
| Holders in an `ArcSwap` | A statement with a predicate lock would allocate and swap twice under the lock. The status has a flag, which is all that is read while nobody has a reservation, and a list under a small lock of its own, which is rewritten in place. |
| The grace period in the status | Asking whether it is over is what ends it, and lengthens it after a stall. Only a commit whose settings have lapsed asks from outside. So it stays a question. |
| Calling the module `core` | "The core" already means the crates that decide a commit. |

## What differs

No answer does, but three orders do.

- A notice must not overtake its caller's request. Before, that request was judged, the lock released, the answer sent, and the lock taken again for the notice. Now both are one visit, and the answer follows.
  That order was already possible, whenever another thread had judged the request.
- Tasks are started after the lock is released, and no longer under it.
- Uploads have a lock of their own. `End` takes it only while the database has an upload.

`is_stopped`, `has_reservation`, `has_invited`, the validator's horizon and the look for an invitation no longer take the state's lock. That is one visit fewer for each batch, and one fewer for each predicate lock.

## For a thread of its own

`Input` and the submissions own their data, so they can go through a queue. A `Question` can't wait in one without making its sender wait too: `TakeIfFree` is asked in the middle of reading pages.
The thread can keep the lock, and release it between batches of requests, so that questions go on as they do now. A notice that goes through a queue must share it with the submissions, or keep `after_request_of`.
The serial part still reads the clock while it judges, to end its slice of time, and refuses some requests directly on their `Reply`.

## Tried independently

The change was read against the code before it, for the order of a notice and its caller's request, for the moment at which each part of the status is published, and for wake-ups.
No difference that a client could see was found. The 181 tests of the server and the sequencer passed, with the simulation. So did an outside check of the promises under 40 faults,
with 4,311 commits and 353 holds of the lock.
