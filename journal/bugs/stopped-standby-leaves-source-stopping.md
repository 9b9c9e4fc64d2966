# A stopped second `follow` left the source stopping

- **Found by** an independent tester.
- **How it showed.** It exited with 0 on SIGTERM just after the first had lost the source, and the source stopped.
- **Cause.** One that stands by has no [term](../terms.md), so its farewell was empty and succeeded.
- **Fix.** It goes on until the holder has been heard since the signal, or it has taken over and has a term to end. It fails if neither comes in 10 s.
- **Test.** `regions/stopped_standby_leaves_source_stopping`.
- **Cost.** A `follow` that stands by takes about 3 s to end, and fails if it can't reach the source.
