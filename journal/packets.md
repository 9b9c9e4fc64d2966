# Trips, packets and bytes

**On small machines a packet costs about 65 µs whatever its size, so packets were cut and bytes were left alone.** A read now takes 1.03 trips, where it took 1.23.
A write still takes over four, and a booking's grant still carries some 20 KB.

## The problem

The busiest database's writes took 4.4 trips, and a grant 20 KB. The first guess was that the bytes were the cost, and it was wrong. These are machines of two cores in one run of a real cell, where every packet passes a tunnel in user space:

| machine | packets a second, both ways | MB a second | the tunnel's two processes, of a core |
| --- | --: | --: | --: |
| an etcd follower | 2,700 | 2 | 18% |
| etcd's leader | 8,700 | 8 | 48% |
| the owner | 7,500 | 23 | 56% |
| a relay | 9,200 | 42 | 50% |

## What a transaction sends

Every write to a socket was recorded and decoded, with 200 processes of 4 threads, four relays and 200 MB. The machine was crowded, so the run had a backlog, and its lists of changes are longer than a calm run's.

| transaction | trips, mean | each trip of its usual course | the answer, KB | reaches the owner |
| --- | --: | --- | --: | --- |
| search | 1.3 | the snapshot, with the first leaf of the resource's slots | 5 | in a batch's question |
| | | three times in ten, the leaf after that | 4 | no |
| history | 1.0 | the snapshot, with four leaves | 18 | in a batch's question |
| book | 4.2 | `BEGIN IMMEDIATE`: the snapshot and the list of changes | 2 | yes |
| | | the lock on its slots, with their leaf | 5 | yes |
| | | its id, with five leaves: the table's, three indexes' and `sqlite_sequence` | 25 | yes |
| | | the commit, which sends 0.5 KB | 4.5 | yes |
| pay | 4.1 | the snapshot; the customer's bookings; its id; the commit | 2; 17; 14; 2 | all but the second |
| edit | 3.2 | the snapshot; the customer's leaf; the commit | 2; 5; 1 | all but the second |
| cancel | 6.3 | the snapshot; one for each of four statements; the commit | 47 in all | the first and the last, and locks on busy leaves |

A mean transaction received 14 KB: 12.1 of pages, 1.4 of pages to forget and 0.4 of patches. Each request and each answer is one write. After 99% of bookings' ids the next request was the commit, and after 92% of payments'.

On a trunk a commit takes 0.8 KB upward with its precheck, another step 36 to 160 bytes, and a grant 35. The log takes 0.8 KB a commit for each relay.
The owner's packets are nearly all its trunks': each relay sent 330 batches a second and got as many answers, and one packet in eight was a bare acknowledgement.

## What was changed

| change | why | gain by itself |
| --- | --- | --- |
| A relay's gap between batches is multiplied by one more than its open questions. For a commit it is multiplied by half of them, and at least by one. | The gap rested on the belief that an owner which falls behind reads several batches at once, and so can't be overloaded. But their packets cost it the same. One such owner's reactor waited 63% of the time for a core, and its relays' questions took 45 ms. | **Not known.** By reckoning it spares a calm owner a third of its batches, and adds about a millisecond to a step that is no commit. |
| With relays, a process sends one sum of its connections' reports a second, along with its next request. | Each connection reported for itself, every 5 s, in a packet of its own, and a relay passed each on. | From 34 to 20 a second, with 30 calm processes. With 800 connections in a backlog there had been 290 a second. One pair on the cell showed no difference. |
| A statement's first request also brings the leaf into which a key's entries run on, if that is read one time in seven or more. | The second trip of a search | Reads' trips fell from 1.23 to 1.03, and their bytes rose from 9.0 to 10.5 KB. All trips fell from 1.90 to 1.80. |
| A thread that waits for a relay sleeps until a probe, a repeat or its busy handler is due. | The one that read the link woke every 3 ms, and each other writer every 10. In a backlog the applications' machines went from 33 to 55% busy. | From 90,000 wake-ups a second to 55,000. |
| At the [gate](waiting.md) only the first in line watches the clock. The others sleep for up to a second, within the time that their connection's busy handler has been seen to wait. | Each woke 5 to 50 times a second to ask its handler, and nearly all threads of a backlog wait there. | From 55,000 to 37,000, and from 3.9 cores to 3.1. |
| A relay leaves out of a commit's answer the changes that its process has heard of meanwhile. | That list was 3.5 KB after a long wait. | Not counted. |

The wake-ups are of single runs on a crowded machine: 50 processes of 64 threads in a backlog, with two relays and 150 ms of the application's time in each write. They committed 535, 508 and 489 a second.
The first was a release build and the others were not, and the line of ids changed between them too, so those rates don't compare.
A connection whose busy timeout has just been shortened may overrun it once, by as long again and at most by a second.

**The gap has had no valid pair.** One on a crowded machine fell behind under each rule. 2f273c03 has a switch for the fixed gap, and for a milder rule that multiplies by the open questions alone. Under that one the fleet's trunks took 3 to 4 ms.

`hot` takes the same trips with and without the next leaf: 2.8 to 2.9 for a lone writer, and 4.3 to 4.4 for eight processes. Its speed was not timed on an idle machine.

## What was not built

| idea | what it would gain | why not |
| --- | --- | --- |
| Compressed pages | LZ4 makes 2.3 KB of a page in 12 µs, and zstd 1.7 KB in 26, on a crowded machine. | It spares no packet, and costs more time than the bytes do. |
| Pages without their empty space, or as deltas against what the client had | 11% of the pages' bytes, or 29%. For a booking's id, 35 or 51%. | The same. Deltas need the client to keep outdated pages, and the relay to find them. |
| Patches only for pages that the process has | Nothing: it had been sent the page before for 95% of their bytes. | |
| A compressed log | zstd halves a large write, and takes a third off a small one. | It spares no packet. |
| `BEGIN IMMEDIATE` with no trip of its own | 0.5 trips of a write, by reckoning. A booking gains none, since its first query must be fresh and comes before it knows its slots. The owner gains none, since the trips that would merge with it don't reach the owner. | A change of the schema, the exclusive lock and admission would then be met in the first statement. That makes a busy error of what is now a wait. |
| The id along with the lock on the slots | The slots would be held for six hops, and not eight. | The id would be held for six and not four, since the insert still needs its pages. All later holders wait for that, and each booking that finds no room would leave a vacancy. |
| The same, with made-up leaves for an insert's indexes, so that it needs no trip | Four hops for both: about a fifth of the time for which slots are held, by reckoning. | It is a new mechanism in the code that decides commits. It is the only way that we know to shorten that stretch. |
| Later probes for a commit, which usually outlasts their 35 ms | 2 to 6% of a relay's packets, by reckoning | A failover would take longer. |
| Asking the busy handler ahead, to sleep until it ends | An exact timeout from a connection's first wait | It would use up time that the statement's later waits are owed. |
| Less processor time | | The profiles of the client and of the owner are flat. No function of ours has 3% of the client's, and waking up has 14%. |
