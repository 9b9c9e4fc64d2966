# A source that was cut off went on after a promotion

**Found by** a reading of the documents (K8).

**How it showed.** The link between the regions was cut, and the follower was promoted with `--source-is-down`. Both then acknowledged commits.

**Cause.** A source stayed sure for as long as it reached its own commit store. [A lease](../second-region.md#a-source-that-is-only-cut-off) had been taken out again, since every stop of `follow` then stopped the source.

**Fix.** `follow` sends each server a sign of life five times a second, on connections of its own, and the lease ends with the connection. So a `follow` that is stopped or killed, or whose follower is down, stops nothing.
Ten seconds of silence on an open connection count as having been down, and a forced promotion already waits eleven. A server that alone misses `follow` goes on by its peers' pulse.

An independent tester broke the first form in three ways. A server that had never heard `follow` raised the pulse for all, so a group now notes that `follow` is expected (`regions/new_server_keeps_cut_off_source_going`).
An operator's word clears that note, or it would reach only one server (`regions/early_word_reaches_one_server`).
And the signs of life stopped when nobody read the command's output, so they have a thread of their own (`regions/unread_output_of_follow_stops_source`).

**Test.** `regions/cut_off_source_acknowledges_after_promotion`, and `a_source_stops_for_a_follow_that_falls_silent_and_not_for_one_that_ends_or_loses_its_follower`.

**Cost.** Availability. If the link between the regions is down for 10 s, or `follow` is frozen or loses power, the source takes no writes until a `follow` reaches it or an operator gives the word.

**What is left.** A source that is cut off while no `follow` runs goes on (`regions/unfollowed_source_acknowledges_after_promotion`). So does one whose connections a proxy has closed, and one that 5645dc8 follows.
Each sees just what it sees when `follow` is stopped, which must not stop it.
