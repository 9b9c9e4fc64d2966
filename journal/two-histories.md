# A promotion or a recovery that may leave two histories needs a word of its own

[Terms](terms.md) have since taken the place of the attestations below, and `recover --from` [now asks](bugs/recovery-from-live-store-never-asks.md) beside a live pack store.

## The problem

`promote --source-is-down` was the operator's word that the source takes no writes. In an outage everybody types it. If the source was only cut off, and no `follow` was running, both regions
went on acknowledging commits (`regions/unfollowed_source_acknowledges_after_promotion`). `recover --yes` did the same beside a live cluster, and without a terminal `recover` took
the databases of a cluster that answered, with no word at all.

No system can close this. A cut-off source gets the same messages whether or not its follower was promoted. So it must stop whenever `follow` stops, or go on in both cases.
Stopping would make every restart of `follow` an outage of the first region. That is why the operator's word is an assumption in the promises. What we can do is ask for that word only when nothing else can be known, and name its price.

## The options for `promote`

| option | result |
| --- | --- |
| Always ask for a second option. | It would be typed as blindly as the first, and a script that follows the manual would break though it is safe. |
| Go by the age of the follower's progress. | It stands still both when the source is lost and when `follow` has ended. |
| Have `follow` leave a note when it ends. | A killed one leaves none, and closes its connections all the same. |
| **Have a running `follow` attest, twice a second, how long the source has not heard it.** | Chosen, and the only one built. |

A `follow` attests only if it has been in touch itself, so one that starts after the loss says nothing. The follower counts the attestations of more than 11 s, and `promote` must see that count rise. So an old word is worth nothing, and no two clocks are compared.

With two of them, one may be cut off early while the other goes on and then ends, which frees the source. So only one that was within 5 s of the last to reach the source counts, by the source's own date.
We first thought of comparing the follower's dates. An attestation that waits out a restart of the follower would then have made all later ones look early.

It also catches a case that we had not listed: `promote` can't reach the source, for a wrong `--from` or token, while `follow` still does.

**What is left.** The attestation is wrong if somebody has since told the source that its follower was not promoted, or if a second `follow` reaches the source and not the follower.

## `recover`

It needs `--accept-two-histories`, or an answer at a terminal, unless every other server on its pack store is known to have ended. `--yes` now only keeps it from asking.

We wanted the same for `--from`, whose cluster may be live too. That was not done. A backup does not say whether its cluster is running, so every recovery from one would need the option. The recorded checks of the promises,
which we don't edit, recover a backup into a fresh server with `--yes` or with no option, as a drill does. Such a recovery takes nothing from the old cluster. It gives two histories only if applications are then sent to both, and the manual says so.

## Tried independently

| what | result |
| --- | --- |
| Two `follow`s. One is cut off, and the other is killed 1, 4, 6, 8 or 12 s later, or is paused, or goes on. And one `follow` that loses only the source's answers. | In all 8 the promotion was refused or the source had stopped. |
| The token that `follow` shows the source is revoked. | **Two histories, with no word.** The source took the token's end for the end of `follow` and went on, while `follow` took the refusals for silence. Now a `follow` whose token is refused attests nothing until it is heard again (`regions/refused_follow_attests_that_source_has_stopped`). |
| A tunnel between `follow` and the source is killed. | **Two histories, with no word** (`regions/closed_tunnel_passes_for_stopped_source`). See below. |

## A closed connection proves nothing

The tunnel closes both ends. To the source that is a killed `follow`, and to `follow` it is a killed source. One of the two has to assume the worse:

| option | what came of it |
| --- | --- |
| `follow` attests only after silence, and not after a closed connection. | A source whose processes were killed could no longer be promoted without the second option. And a tunnel may close only the source's end. |
| Both ends compare their addresses, and believe a close only on a direct connection. | A firewall can reset that too, and every NAT would count as a tunnel. |
| The source asks the follower itself. | The clusters never talk to each other, and have no token for it. |
| The source goes on only if `follow` has said farewell. | Sound, but each killed `follow` would stop the first region's writes, which 0.1.0 promises that it does not. |
| **The same, and a second process says it.** | Chosen, and the only one built. |

That reads a pipe that only `follow` can write. Its end comes from the same kernel, so nothing in between can fake it, and it comes after `follow`'s last attestation. The farewell counts only
if the server has heard that `follow` lately, as a close did. What it costs: a SIGKILL that takes both processes now stops the source after 10 s, as a power loss of that machine always has.
At first it was a child of `follow`. The scripts kill a process with its children, as many supervisors do, and one of them then found the source stopped. It is now an orphan.

The end of a token had the same fault. The source took it for the end of `follow`, which might never hear of it behind a partition. Now `follow` first stops attesting, and then says farewell itself. That needs no token, since it
carries a secret that came with one. A server of 0.1.0 still goes by the close, so nothing is attested while the source has one.
`regions/old_server_keeps_cut_off_source_going` now accepts that refusal, gives the word, and demands as before that the source has stopped.

An independent trial ended `follow` in 17 ways, and wrote to the source 13 s later. They had SIGTERM, SIGKILL and quick restarts; TLS, a token file and a revoked token; three servers, with one dead or of 0.1.0; and a `follow`, source or
follower of 0.1.0. The source went on in all but the two that killed both processes, and there a new `follow` or the operator's word started it.
