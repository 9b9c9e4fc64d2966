# A promotion rests on a numbered term

## The problem

`promote --source-is-down` needs no word if the source is known to have stopped. [Until now](two-histories.md) that knowledge was an *attestation*: a `follow` told the follower how long it had missed the source.
It bound nobody. We mended three holes in it, and left two as assumptions. Independent testers then found three more in an hour, each with both regions acknowledging commits:

| hole | why |
| --- | --- |
| [The link returns while `promote` is held up](bugs/flapping-link-outdates-attestation.md) | The write did not depend on what had been read. |
| [The source stalls as `follow` starts](bugs/stall-as-follow-starts-frees-source.md) | A server answered before it had stored anything. |
| [A second `follow`, older or cut off from the follower](bugs/second-follow-keeps-source-going.md) | The source heeded anyone, and the follower heard only some. |
| [The operator's word at the source](bugs/word-at-source-outdates-attestation.md) | The follower never heard of it. |

## The options

| option | verdict |
| --- | --- |
| Mend each hole. | That is how we got here. |
| Always ask for `--accept-two-histories`. | Sound, and the fallback if the model had kept a hole. It would be typed blindly, and break every script that follows the manual. |
| The source needs a lease from the follower at all times. | Sound, but each outage of the follower or restart of `follow` would stop the first region. |
| **The follower issues numbered terms, and whoever acts checks the number.** | Chosen, and the only one built. The rules are at the top of `protocol/src/region/terms/mod.rs`. |

## Why it holds

A server takes writes for 10 s after a moment that is *vouched for*. That is a moment before a read of its group which found no term in force, or one that it gave out itself and that came back in a sign of the term in force,
or one that follows from the pulse of a peer that had either. A holder gives up only a term that every group had, and only 11 s after it was last given any moment. So by then all three kinds have run out, and only a later term or a farewell can vouch again.
The holder says no farewell after giving up, and a later term makes the promotion's swap fail. Dates play no part, but the two machines' uptimes must run within a tenth of each other.

Details that we needed, and had not planned:

- **A sign names a moment.** A number alone does not help against a sign that has lain in a paused server's socket.
- **A sign counts for no later than the read before it.** Otherwise a server that is paused between that read and its conclusion would take a fresh sign of a term that has been replaced.
- **The term is in the record that has the pulse,** as a last field that 0.2.0's records lack. With a key of its own, a pulse could be raised under a term that was read earlier. It also saves the second read of each look.
- **A server that has never heard of the follower never stops.** So a holder gives nothing up until each server that it first listed has answered, or it has caught up with every database.
- **`promote` still wants to see the holder repeat itself.** The plan was to delete that watch. But a follower's commit store that is put back may say "given up" of a term from last week.
- **The second process is told before a term is given up.** It must then say nothing.
- **The operator's word takes a term.** "It was not promoted" is true, and says nothing of the next second. Where the follower can't be reached no protocol helps, so the command asks for the word.
- **A promotion that has fenced the source and not drained it now seals that fence too.** That was found by reading.

We weighed letting a new term inherit "the source is bound" from one that was given up. It would save the word when the link fails again within the 0.1 s that storing a term takes. It was not built, since an operator's word in between makes it false.

## The model

`protocol/tests/terms.rs` runs the programs' own `Holder`, `KnownTerm`, `Pulse` and `Issued` in virtual time: three servers, two groups, two `follow`s, their second processes, an operator and `promote`. A fifth of the messages are lost, some are up to 30 s late,
and anything is paused, cut off one way or both, killed or restarted. It is a random search and no proof. The glue around those four types is written again in the model, so the scenarios check the real one.

| run | result |
| --- | --- |
| 20,000 seeds of 80 s | 1,500 promotions, and no write after any |
| 500,000 seeds, once | 37,695 promotions, and no write after any |
| each of six rules left out | two histories, first with seeds 21, 25, 106, 432, 3,503 and 4,846 |
| faults end | one holder within 15 s, which keeps its term, and attests the next loss |

The first version did not find the server that answers before it stores, in 20,000 seeds: that needs two faults within 0.2 s. Faults now come thick after each new term.
It also showed two `follow`s chasing each other's terms, with seed 1919. That was the model's own doing, since it asked for several terms at once and the program asks for one.

A wrong guess: a `follow` that stands by was always to wait a second after it last heard of a holder. Then the end of one of two left the source without a term for that second. It now takes a term that has ended at once.

## What it costs

- A source that has stopped needs its follower, or the operator's word, to go on. It did before, to end its doubt.
- If the holder's machine dies while the follower is down, a second `follow` can't keep the source going.
- Until `follow` and both clusters are upgraded, `promote --source-is-down` asks for the word.
- `promote --follower-was-not-promoted` and `--forget-follower` wait up to 5 s for a follower that is lost.
- A second `follow` prints its first line 4 s later, and [takes 3 s to end](bugs/stopped-standby-leaves-source-stopping.md).
- `--follower-was-not-promoted` [needs the word](bugs/source-without-its-term-resumes-unasked.md) whenever neither the follower nor a holder is heard.

## What is left

- **The pledges of 0.2.0 stay** (`tether.rs`), for a source with no term in force. Without them a source would not stop for silence during an upgrade, and a 0.2.0 follower would be promoted on a false attestation. No promotion of this release rests on them. They go when 0.2.0's programs do.
- **`--forget-follower` is the word that the follower is never used.** It outdates the term if it can reach the follower, and asks for nothing more if it can't.
- **A source that has lost its commit store has lost its term.** It is in doubt then, and a `follow` of this release ends that only under a new term. One of 0.2.0 would end it without, while a newer one that is cut off attests. That is from reading, and ends with the upgrade of `follow`.
