# A purge succeeded while the follower kept the bytes

**Found by** reading.

**How it showed.** `gc --purge` in a source succeeded, with no word of the follower.

**Cause.** A purge knew only its own cluster's servers.

**Fix.** The owner names the follower among them. The command purges there too, or fails and names it. An earlier command can't reach that name, and so fails too.

**Test.** `a_purge_reaches_the_follower_or_fails_and_names_it`.

**Cost.** A source's purge needs the follower and `follow`, or `--this-region-only`.
