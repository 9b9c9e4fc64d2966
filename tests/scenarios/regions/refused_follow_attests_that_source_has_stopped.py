#!/usr/bin/python3
"""The token that `follow` shows the source is revoked. The source goes on, as it does when `follow` ends. `follow` attests that
the source has stopped, so `promote --source-is-down` leaves two histories. Control: the token is left alone.
Cause: `follow` took a refusal for silence (journal/two-histories.md)."""

import os
from pathlib import Path

from rig.by_url import elsewhere, follow, must, say, serve
from rig.programs import free_address
from rig.regions import caught_up, make
from rig.script import CONTROL, TMP, give_up, verdict, wait_for

KEY, TRUSTED = TMP + "/key", TMP + "/trusted"
Path(TRUSTED).write_text(must("", "token", "keygen", KEY))
application, service = (must("", "token", "--key", KEY, "--database", "*", "--access", it).strip() for it in ("write", "admin"))
os.environ.update(PAGEFOLD_TOKEN=application, PAGEFOLD_SOURCE_TOKEN=service)
source, follower = serve("source", free_address(), "--token-keys", TRUSTED), serve("follower", free_address())
make(source, "shop")
following = follow(source.url, follower.url, "--json")
caught_up(following) or give_up(following.said())
CONTROL or must("", "token", "revoke", service, "--token-keys", TRUSTED)
CONTROL or wait_for(lambda: "revoked" in following.said(), 60) or give_up(following.said())
done = say(follower.url, "promote", "--source-is-down")
if done.returncode != 0 and (CONTROL or "--accept-two-histories" not in done.stderr):
    give_up("no clear refusal: " + done.stderr)
answers = [elsewhere(it.url, "shop", "INSERT INTO t VALUES (2)") for it in (source, follower)]
verdict(answers == [[], []], f"both regions acknowledge commits: {answers}")
