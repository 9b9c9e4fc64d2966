# A late farewell left the source stopped

- **Found by** an independent tester.
- **How it showed.** `follow` exited with 0 on SIGTERM during a cut of 12 s, and the source took no writes.
- **Cause.** A farewell counted once it was stored, though the end of a [term](../terms.md) ends no doubt.
- **Fix.** If the farewell is stored more than 9 s after the source's last answer, `follow` asks the source whether it is in doubt, and fails unless it is not.
- **Test.** `regions/late_farewell_leaves_source_stopped`.
- **Cost.** Such an end takes a second longer.
