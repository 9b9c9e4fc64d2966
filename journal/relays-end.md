# A relay's end of the trunk

[relays.md](relays.md) has the problem, and the messages. This is about `server/relay/`, which had to keep every promise without a second copy of the owner's code.

## What was chosen

A relay's clients go through the same `ClientSession` as an owner's: the same token checks, memory and admission queue. Only the `Handler` differs. Readers use the same `Reader`, under a second `Authority`,
and a writer's `Decision` is completed by the same `Served::complete`. The `UnownedTable`, which only a test had filled, is gone.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How long does a client's session at the owner last? | For one trunk. On a new one the client gets `NotOwner`, and compares again. | For one owner. The owner has dropped its uploads and turns with the old trunk, and the client would not have known. |
| What goes up? | A copy of the request without its lookups, cached pages and unlocked keys, made before it is classified. | Turning the classified step back into a request, which is a second match over every kind that could disagree with the first. |
| Who sends a batch? | The thread that has the request, if the gap has passed. Otherwise a timer, or the next thread to come. | Always a task, as in the prototype. That is a wake-up on each trip, even with no load. |
| Do renewals and passages start a batch? | No. They wait up to 5 ms for a request to go with. | As any message. A statement that was answered at the relay would use up the gap just before its commit came. This is reasoned, and its gain is **not measured.** |
| How is silence measured? | In ticks of 20 ms for which the oldest question has been open. | By the clock. A relay that wakes from a pause would suspect its owner, and refuse all its readers, before it had read its socket. |
| When is a silent trunk closed? | Once the database has another owner, or after 1 s. Readers are sent elsewhere after 120 ms. | After 300 ms. A starved owner stalls for that long, and all of its writers would lose their turns and ask what became of their commits. |
| Whose follower? | The standby's. Whichever of the two tasks has its lock makes the steps. | One each. A standby would apply each commit twice, and take over with the colder of two caches. |
| Who starts a failover? | Each relay calls `route` with the owner as a suspect. The standby's call takes over. Another does if the standby's port refuses, or after 1.5 s. | Counting any failed dial against the next in line. A server that is still taking over closes a trunk too, so relays would have raced the standby, and undone planned moves. |
| Who has a reservation? | The relay notes the owner's answers. That only lets a holder read on a token that has just expired, and draw on reserved memory. | Pushing the owner's list. Each predicate lock would cost a message to every relay. |

## In the simulation

Each of three servers relays both databases. Trunks have their own delays, are cut one way or both, and are reset. Clients change server between transactions, and each stopwatch starts at another reading.
One check is new, for all workloads: no snapshot is older than one that anybody was shown before it was asked for.

In 500 seeds, 32,323 snapshots were taken at relays and 22,634 commits went through them, under 9,414 faults and 3,611 takeovers. No promise was broken. One seed had a stall, which is below.

A trunk that answers its own questions is caught as a stale snapshot, and a test keeps it so. The simulated servers have no disk cache, so they come back only with empty disks, or paused with old memory.
One run on a real cluster with disk caches covered the rest. A purge took an erased row off both relays' disks. Both were then killed, missed a fold, came back on their old disks, and served a sound database.

## What went wrong

- **An idle database could not be collected promptly.** A relay asks ten times a second, and each answer pinned the head. A collection waits for such pins, so every one took longer than the simulated clients wait,
  and 22 of 40 seeds never ended. A question with no reader now pins nothing. The tests with real clients had passed, only slowly.
- **A detached relay could serve a page of another history.** Its follower goes back to reading the commit store, and replaces its versions in place when the manifest changes. If that store has been put back from a copy,
  an open snapshot's number can then mean another commit. This was found by reading. A detached relay now serves a page only while it still has the last commit that was pushed.
- For the same reason, a statement that is answered without the sequencer asks the authority after it has chosen its head.
- **A writer waited for its own lock.** In one seed of 500 a relay ended with no fault, and a writer's next request waited for over 1.4 s. Its log fits a lock that had been granted on the way, and stayed for its 3 s.
  A relay now gives back any reservation whose request it abandons, if its trunk still works. A test stages that. If the relay is killed, the stall remains.
- **A seed did not replay.** A runtime drops its tasks in an order that depends on their global ids, and a killed relay said goodbye as they went. A halt now ends the attachments first.
  Tokio's `watch` also wakes several tasks in a random order, so the standby and the relay share a `Notify`. Only the two changes together were seen to cure it.
- Appointments alone put relays into few seeds: 46 commits through them in 18, against 1,860 in 40 once most servers relay unasked. With a fault every 1.5 s, the reports that placement needs are seldom fresh.

## What is left

- Large batches of staged pages share the trunk with readers' questions. On a slow link several at once can look like silence.
- A relay that lags behind its log serves late, and does not redirect. Its clients repeat their reads elsewhere.
- A write still makes a trip to the owner to begin, one for each statement that locks, and one to commit, and each waits half a gap on average. The gap is what the owner's core pays for: a batch costs it a read and a write.
