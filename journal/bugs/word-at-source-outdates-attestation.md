# The operator's word at the source left an attestation standing

- **Found by** us, as an assumption of the promises.
- **How it showed.** `follow` lost the source, and an operator ran `promote --follower-was-not-promoted` there, truthfully. `promote --source-is-down` then succeeded on the attestation, and both regions took commits.
- **Cause.** The follower never heard of that word.
- **Fix.** The command takes a [term](../terms.md) from the follower, and ends it at the source. If it can't reach the follower while a term is in force and silent, it asks for `--accept-two-histories`.
- **Test.** `regions/word_at_source_outdates_attestation`, and `ResumesAlone` in `protocol/tests/terms.rs`.
- **Cost.** In a partition between the regions, starting the source again takes that option too.
