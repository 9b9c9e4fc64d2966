# A second `follow` kept a source going that the first said had stopped

- **Found by** us, as an assumption of the promises, for a `follow` that does not reach the follower. An independent tester found the same with one of the release before (`old_follow_defeats_attestation`).
- **How it showed.** One `follow` lost the source and attested. The other kept the source going, or freed it by its end. `promote --source-is-down` asked for no word, and both regions took commits.
- **Cause.** The source heeded every `follow`, and the follower weighed only those that attested.
- **Fix.** [Terms](../terms.md). While one is in force, nobody else's pledge, farewell or reassurance counts, and the word of an older `promote` is refused.
- **Test.** `regions/second_follow_keeps_source_going` and `regions/old_follow_defeats_attestation`, which runs 0.2.0's `follow` and `promote`. Both show it with 0.2.0's programs alone. Also `AnyoneReassures` in `protocol/tests/terms.rs`.
- **Cost.** A `follow` of 0.2.0 does not stand in for a newer one that is cut off.
