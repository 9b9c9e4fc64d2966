#!/usr/bin/python3
"""`follow` has ended, and the source is then cut off from the second region, which is promoted with `--source-is-down`.
Both acknowledge commits. Control: it is not cut off.
Cause: it sees just what it would if `follow` were merely stopped. So the promotion must refuse (journal/two-histories.md)."""

from rig.by_url import elsewhere, say
from rig.network import cut_off, heal
from rig.regions import regions, sync
from rig.script import CONTROL, give_up, verdict

source, follower = regions("shop")
sync(source, follower)
CONTROL or cut_off(source.address)
done = say(follower.url, "promote", "--source-is-down")
if done.returncode != 0 and (CONTROL or not all(it in done.stderr for it in ("last ran at", "--accept-two-histories"))):
    give_up("no clear refusal: " + done.stderr)
CONTROL or heal()
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (source, follower)]
if done.returncode != 0 and answers[0] != []:
    verdict(True, f"the refusal has stopped the source: {answers}")
verdict(answers == [[], []], f"both regions acknowledge commits: {answers}")
