# A source that had gone back to 0.2.0 was attested while it ran

- **Found by** an independent tester.
- **How it showed.** `promote --source-is-down` needed no word, and both regions took commits.
- **Cause.** An old server's answers did not count as answers, so the holder gave its [term](../terms.md) up, and reported that for ever.
- **Fix.** A holder that meets a server without terms forgets its own, and attests nothing. One that never reaches the source again [has its term outdated](source-gone-back-unseen-is-attested.md).
- **Test.** `regions/source_gone_back_is_attested_while_running`.
- **Cost.** After going back, a promotion without the source needs the word.
