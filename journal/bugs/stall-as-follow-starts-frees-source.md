# A source that stalled as `follow` started never stopped

- **Found by** an independent tester (`stall_as_follow_starts_frees_source`).
- **How it showed.** Within 0.4 s of the first sign of life, the source was paused for 3 s and lost its link. It went on for good, while `follow` attested that it had stopped.
- **Cause.** A server stored that it expected signs only after it had answered one, and then took the missing key for an operator's word.
- **Fix.** [Terms](../terms.md). Only one that every group of the source has stored can be given up, and the operator's word is a record of its own.
- **Test.** `regions/stall_as_follow_starts_frees_source`, which showed it in one of its six pairs before, and `AnswersBeforeStoring` in `protocol/tests/terms.rs`.
- **Cost.** A source that is lost before it has stored the term needs `--accept-two-histories`.
