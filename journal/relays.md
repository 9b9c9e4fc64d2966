# Relays: one database on many small machines

## The problem

At aebd363 one server does everything for a database. The busiest database of the booking workload has 5,900 transactions a second, and an owner
with one core that pays for its network carries at most 1,900. On 500 machines the p99 was 2 s.

A transaction of that mix cost the owner 232 µs and 15,500 bytes sent. Ordering, logging, locks and ids, which only an owner can do, were about a third of the time and
1% of the bytes. Readers were only a quarter of the time, so standbys that serve readers alone would not have been enough: writers' pages must go elsewhere too.
A commit's log record is 570 bytes, and applying it takes 26 µs.

## What was chosen

A *relay* follows the owner by a direct push, and does all that concerns pages. The owner orders and logs. Each relay has one connection to the owner, its *trunk*.
`protocol/src/trunk.rs` has the messages and what their order means.

A throwaway prototype, with no tokens, failover, staging, folds or digests, carried 5,900 a second on 38% of the owner's core, or 63% with its network charged. It doubled the median write.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a reader know that a relay is current? | It waits for the answer to a question that left after it came. Many readers share one. | Read leases: one slow relay would hold up every acknowledgement. Asking etcd: that can show a commit before the owner does, so a later read could go back. |
| Which head does a relay show? | Its own. The log is queued for every relay before the owner's head moves, and leaves only afterwards, so no relay is ever ahead. | The head that the owner names. Every use of the head in the reader would have needed a second one. The prototype showed its own head without holding the bytes back, which lets a read go back. |
| How does a relay catch up? | From the commit store, up to the head at which it attached. | A backlog from the owner, which would have to keep one, and would spend its time on the slowest relay. |
| How do its segments match the owner's? | It cuts its memtable where a manifest or a job says. | A message for each seal. A seal can fall in the middle of a write that has been pushed already, and a relay that attaches later misses it. |
| Whose stopwatch does a commit expire by? | The client goes by the relay's, and the relay converts. | The owner's, passed on. One link carries many databases, with different owners. |
| Who completes page locks and the exclusive lock? | The owner, with pages. They are rare where relays are needed. | The relay. A page lock asks the sequencer again in the middle of reading pages, which would be another round trip. |
| Where do new writers wait? | In the owner's admission queue, as all others do. | At the relay, for room that the owner hands out: a second queue, to save a few hundred bytes for each waiter. |
| What does a relay prove? | A secret in the database's group of the commit store, over TLS's binding. The owner proves it too. | A secret for each appointment: whoever can read that can read this, and can write the log. The secret of `contact.rs`, which is in the pack store, where another cluster may read it. |
