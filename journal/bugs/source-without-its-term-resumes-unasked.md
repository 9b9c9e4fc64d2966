# A source that had lost its term resumed without the word

- **Found by** an independent tester.
- **How it showed.** After the source's commit store was put back or lost in a partition, `promote --follower-was-not-promoted` there and `promote --source-is-down` in the follower both succeeded unasked, and both regions took commits.
- **Cause.** The command trusted a stored [term](../terms.md) that had ended, and the server trusted the lack of one. Neither says that there is no later term.
- **Fix.** If the follower can't be asked and no holder is heard, the command always asks for `--accept-two-histories`. A server in doubt resumes only if it has just been told to end a term, which 0.2.0's command never does. The model has no store that goes back, so only the script checks this.
- **Test.** `regions/source_without_its_term_resumes_unasked`.
- **Cost.** Resuming a source needs the word whenever its follower is down. An upgraded source that is in doubt refuses 0.2.0's command.
