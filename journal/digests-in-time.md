# Digests that keep up

## The problem

A fold stores its commits' digests, and a digest needs the earlier content of each page that its commit has changed. The prover took that from the cache. An owner with relays
left all hashing to the fold, when no cache had those contents any more, and they were read from the packs, 512 pages at a time. With S3 at 40 ms that is 1,500 pages a second.
[A recovery then lost](bugs/recovery-loses-more-than-a-minute.md) all of 90 s.

The relays only made it certain. Any prover that falls behind the cache gets slower by a hundred times, and so never catches up. A tester outran one with no relays, by eight jobs that never paused.

## Options

| option | verdict |
| --- | --- |
| Have the owner hash at once, and nothing more. | The relay's job began at the manifest's anchor all the same, and one stall still tips the prover over. |
| Have the relay hash as it follows. | It never reads the pages that it has no client for, so it would read them from the packs. Not built. |
| Fold without digests, and rewrite the layer once they are there. | The only way in which no fold ever waits. But forks, backups, followers, merges and collection all take a layer's digests as final. Not built. |
| Slow commits by the age of the oldest that is not hashed. | A new owner inherits up to 45 s, and would slow its first commits for nothing. Rejected by argument. |
| **The owner holds what commits replace, until it has hashed them.** | Chosen. |

## What was built

- A commit has the old page at hand, and gives it to the prover. Only the oldest content of a page is held, and the prover leaves its own result there if the page has changed again. So a hot page takes 4 KB however far the prover is behind.
- The prover gets more of a busy core as that room fills.
- What could not be held is counted. Beyond 8,192 such pages the database's commits slow down, so the prover's backlog is bounded whatever the load. That ends when the pack store fails, since slower commits would not help then.
- A round has 4,096 pages, read in four parts at once. That is 256 requests under way, where there were 64.
- A background fold waits 4 s for the prover, and then cuts its segment where that is. It stores a checkpoint at least that often, where it used to fold up to the head first.
- A new owner has nothing held. So a fold is due earlier by 250 µs for each page in the log, which is an estimate from 256 requests of 64 ms.
- A relay's job brings the digests with it. A fold or a small merge is taken back when the oldest commit has waited 49 s or the log is a quarter full, and a series of merges ends when a fold is due.
- `status` fails for a server that has over a minute at risk. A listing whose digests are late is answered with "ask again".

## Measured

With the tester's second load and two relays, the log was up to 35 s long in one run of 150 s, and 14 s in one of 70 s. No commit was refused. Without relays it was 10 s. Those runs were on a busy machine, and before the
rule on a full log. The jobs made only 20 batches a second through relays, against 63 without: the relays were still filling their files of current pages, and read from the packs meanwhile.

## What it costs

An owner with relays hashes again. That was [measured earlier](relay-jobs.md) as 10 µs of a transaction's 100 on an owner of one core, and was not measured again. While the prover is behind, a server
takes up to an eighth of its cache's size more. During an upgrade, an owner and a relay of different releases do no folds for each other.

## What stays

A fork from before over 64 MB of changes hashes its whole content before its first commit gets a digest, and its first fold waits for that. With 400 MB and reads of 2 s, over a minute was at risk
(`load/first_fold_of_old_fork_is_late`). `status` fails meanwhile. Three cures were worked out on paper, and none was built:

| cure | what stood in the way |
| --- | --- |
| The fork computes the hash, or its first commit waits for it. | A fork within a tenant is promised to be instant at any size. |
| A checkpoint with layers that have no digests yet, and are in no manifest. | The next true checkpoint may have an earlier head, which a backup takes for a source that has gone back. Commits that are recovered from it would never get digests. |
| Fold without digests, as above. | It is the real cure, and changes the manifest's anchor and every copy of a layer. |

A new owner's backlog is bounded only by the estimate of 250 µs for a page, so a slower pack store can put over a minute at risk after a failover too. That was not run.
