# A source that has gone back to 0.2.0 unseen is still attested

- **Found by** us, in mending [the case that the holder sees](source-gone-back-is-attested-while-running.md).
- **How it shows.** A lone source goes back to 0.2.0 from a copy of its folder. The holder of the [term](../terms.md) never reaches it again, and a second `follow` keeps it going. `promote --source-is-down` needs no word, and both regions take commits.
- **Cause.** The source has lost the term and can't store another, and nobody tells the follower.
- **Fix.** A source that has restarted takes no writes until a `follow` tells it that the follower was not promoted. Before it tells that to a server with no term in force, `follow` now has the follower issue a term that nobody holds.
- **Test.** `regions/source_gone_back_unseen_is_attested`.
- **Cost.** One or two more requests to the follower when such a source restarts.
- **Still open** if the second `follow` is of 0.2.0 too (`regions/old_follow_keeps_source_gone_back_going`). All that it asks the follower first is `Describe`. To outdate the term at each of those from an old program would
  take it from a sound holder too, at every `backup` and beside every old `follow` that stands by.
