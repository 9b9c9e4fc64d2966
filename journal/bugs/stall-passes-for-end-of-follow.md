# A stall passed for the end of `follow`

**Found by** an independent test of the operator's tools.

**How it showed.** One server of a source stalled for a few seconds around a cut of the link. The whole source then acknowledged commits after `promote --source-is-down`, without end.

**Cause.** `follow` gave its signs of life through the ordinary client, which closes a connection that is silent for a second or two. The waking server read that close as the end of `follow`, and told its peers.
A link that loses only the answers would do the same.

**Fix.** The signs have links that nothing else uses (`client/src/net/touch.rs`). A silent one stays open until a later one has been answered, and a server takes a close for the end only if it has heard no other connection lately.

The same stall showed a second mistake: a sign counted from when it was read, so one that had lain for 6 s kept the source sure for 5 s beyond the promotion. A sign is sent only once the one before has been answered, so it now counts from then.

**Test.** `regions/stalled_server_keeps_cut_off_source_going` and `regions/late_sign_keeps_cut_off_source_going`.

**Cost.** A source stops 0.2 s and a round trip sooner after a cut. If `follow` ends while the only server has been stalled for over 7 s, or within 7 s of another `follow` falling silent, that counts as silence, and the source waits for a new one or an operator.
