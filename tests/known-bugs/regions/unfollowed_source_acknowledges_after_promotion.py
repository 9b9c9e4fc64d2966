#!/usr/bin/python3
"""`follow` has ended, and the source is then cut off from the second region, which is promoted with `--source-is-down`.
Both acknowledge commits. Control: it is not cut off.
Cause: it sees just what it would if `follow` were merely stopped (journal/second-region.md)."""

from lib import CONTROL, cut_off, elsewhere, heal, must, regions, sync, verdict

source, follower = regions("shop")
sync(source, follower)
CONTROL or cut_off(source.address)
must(follower.url, "promote", "--source-is-down")
CONTROL or heal()
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (source, follower)]
verdict(answers == [[], []], f"both regions acknowledge commits: {answers}")
