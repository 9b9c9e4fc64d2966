# A link that came back during a promotion left two histories

- **Found by** an independent tester (`flapping_link_outdates_attestation`).
- **How it showed.** `promote --source-is-down` was held up for a second after it had read the attestation. The link returned, `follow` told the source to go on, and the link failed again. Both regions acknowledged commits, in every run.
- **Cause.** The write that promotes depended on nothing, and `follow` could end the source's doubt after it had attested.
- **Fix.** [Terms](../terms.md). `follow` needs a new one to end that doubt, and the promotion is a swap on the old one still being the newest.
- **Test.** `regions/flapping_link_outdates_attestation`, and `PromotesOnOldNews` in `protocol/tests/terms.rs`.
- **Cost.** Such a promotion is refused, and has to be run again.
