# `recover --from` copied a live cluster with no word

- **Found by** us, as an assumption of the promises.
- **How it showed.** `recover --from` with the pack store of a running cluster succeeded, and both clusters took commits.
- **Cause.** Only the users of the cluster's own pack store were looked for.
- **Fix.** The command reads the contacts in that store and calls them. It needs `--accept-two-histories`, or an answer at a terminal, if one takes the call, or if one is out of reach and the store was used in the last two minutes. Databases that the cluster has had are left out, so a repair never asks.
- **Test.** `regions/recovery_from_live_store_never_asks`, with a running, a paused and a dead source, a drill and a repair.
- **Cost.** Up to 3 s for the calls. A source that has just died on another machine needs the word, or two minutes.
- **Not for a backup.** We looked for a sign of life there: the age of its last run, or contacts copied into it. Each would fire in the manual's drill, which is the recovery of a backup that a running cluster made a second ago. The two differ only in where applications are sent afterwards.
