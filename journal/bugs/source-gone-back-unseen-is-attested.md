# A source that has gone back to 0.2.0 unseen is still attested (open)

- **Found by** us, in mending [the case that the holder sees](source-gone-back-is-attested-while-running.md).
- **How it shows.** A lone source goes back to 0.2.0 from a copy of its folder. The holder of the [term](../terms.md) never reaches it again, and a second `follow` keeps it going. `promote --source-is-down` needs no word, and both regions take commits.
- **Cause.** The source has lost the term and can't store another, and nobody tells the follower.
- **What was weighed.** The second `follow` could outdate the term before it pledges. One of 0.2.0, which is what runs after going back, never would. The follower would have to outdate its term when such a `follow` calls, and that was not built.
- **Test.** `regions/source_gone_back_unseen_is_attested` in tests/known-bugs.
