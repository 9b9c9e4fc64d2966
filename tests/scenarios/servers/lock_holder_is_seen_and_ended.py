"""One idle transaction stops a database's writers, and no command names it or can end it. `hot` says that nobody has waited.
Promise: monitoring.md, "Who holds the lock".
"""

import json

from rig.by_url import connect, must, say
from rig.connections import attempt, failed, in_new_process, one, why
from rig.script import in_thread, verdict, wait_for
from rig.tenants import become, guarded

url, wrong = guarded().url, []
become("*", "admin", "--subject", "web-7")
holder = connect(url, "a/shop", timeout=60)
holder.executescript("CREATE TABLE t(a); INSERT INTO t VALUES ('confirmed')")


def locks():
    return json.loads(must(url, "locks", "a/*", "--json"))


def expect(what, holds):
    wrong.extend([what] * (not holds))


def write(value):
    return in_new_process("a/shop", [f"INSERT INTO t VALUES ('{value}')"], 120)


expect("a lock is shown before any is held", locks() == [])
holder.executescript("BEGIN EXCLUSIVE; INSERT INTO t VALUES ('ended')")
waiter = in_thread(write, "waited")
expect("no waiter is shown", wait_for(lambda: locks()[0]["waiters"] == 1, 60))
[hold] = locks()
expect(f"the holder is shown as {hold}", hold["subject"] == "web-7" and hold["address"].startswith("127."))
become("a/*", "write")
expect("hot says nothing of the lock", "pagefold locks" in must(url, "hot", "a/shop"))
expect("a writer's token sees the holder", say(url, "locks", "a/shop").returncode != 0)
expect("a writer's token ends the hold", say(url, "locks", "a/shop", "--end").returncode != 0)
become("a/*", "admin")
must(url, "locks", "a/shop", "--end")
waiter.join()
expect("the end is not logged", "web-7" in must(url, "log", "--cluster", "a/shop"))
expect("the holder commits", all("INTERRUPT" in str(attempt(holder, "COMMIT")) for _ in range(2)))
expect("the holder is not told why", "pagefold locks" in why(holder))
holder.rollback()

# Nobody else commits this time, so only the end itself can fail the transaction.
for begin in "BEGIN EXCLUSIVE", "BEGIN TRANSACTION locked", "BEGIN TRANSACTION yielding":
    holder.executescript(f"{begin}; INSERT INTO t VALUES ('ended')")
    must(url, "locks", "a/shop", "--end")
    expect(f"{begin} goes on", failed(attempt(holder, "INSERT INTO t VALUES ('late')")) and failed(attempt(holder, "COMMIT")))
    holder.rollback()

holder.executescript("BEGIN EXCLUSIVE; INSERT INTO t VALUES ('released')")
must(url, "locks", "a/shop", "--end")
attempt(holder, "PRAGMA pagefold_release_lock")
expect("giving the lock up undoes its end", failed(attempt(holder, "COMMIT")))
holder.rollback()

must(url, "set", "a/shop", "idle-lock", "1s")
expect("info lacks the setting", json.loads(must(url, "info", "a/shop", "--json"))["idle_lock"] == "1s")
holder.executescript("BEGIN EXCLUSIVE; INSERT INTO t VALUES ('idle')")
expect("a writer does not get past an idle holder", write("passed") == [])
expect("the idle holder commits", failed(attempt(holder, "COMMIT")))
holder.rollback()

# The second row is fetched ahead, so the statement stays open.
rows = holder.execute("INSERT INTO t VALUES ('out'), ('out'), ('out') RETURNING a")
rows.fetchone()
expect("a statement whose row is out is ended", say(url, "locks", "a/shop", "--end").returncode != 0 and len(locks()) == 1)
rows.fetchall()
saved = one(holder, "SELECT group_concat(a) FROM t")
expect(f"the rows are {saved}", saved == "confirmed,waited,passed,out,out,out")
verdict(bool(wrong), f"locks: {wrong}")
