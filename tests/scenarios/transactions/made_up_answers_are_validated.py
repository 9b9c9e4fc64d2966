#!/usr/bin/python3
"""A sweep of transactions that ask for `data_version`, `page_count` or `freelist_count`, and commit after a rival.

No serial order gives that, since the rival's commit changes each answer. Without the rival, or with a full-text index's own
question in place of the program's, the transaction must commit. SEED picks other trials.
"""

import os
import random

from rig.connections import attempt, failed, overlap
from rig.lone import connect
from rig.programs import serve
from rig.script import need, verdict

NAMES = ["data_version", "page_count", "freelist_count"]
FORMS = ["PRAGMA {}", "pragma main.{};", "SELECT * FROM pragma_{}", "INSERT INTO ours SELECT random(), * FROM pragma_{}"]
FORMS += ["PRAGMA 'main'.{}"]
WRITE = "INSERT INTO ours VALUES (random(), 0)"


def commits(db, steps):
    """Whether all of the steps succeed. The rival may have to give way."""
    has_rival = False
    for step in [*steps, "COMMIT"]:
        if step == "rival":
            has_rival = not failed(attempt(rival, "INSERT INTO theirs VALUES (random(), zeroblob(9000))"))
        elif failed(attempt(db, step)):
            db.rollback()
            return False, has_rival
    return True, has_rival


serve("--turn-lease", "0")
rng, rival, stale, starved = random.Random(int(os.environ.get("SEED", "1"))), connect("shop", timeout=0.05), [], []
connect("shop").executescript(
    "CREATE TABLE ours(id PRIMARY KEY, n) WITHOUT ROWID; CREATE TABLE theirs(id PRIMARY KEY, v) WITHOUT ROWID;"
    "CREATE VIRTUAL TABLE notes USING fts5(text); INSERT INTO notes VALUES ('sea view')"
)
raced = 0
for _ in range(120):
    writers, begin = rng.choice(["one", "many"]), rng.choice(["BEGIN", "BEGIN", "BEGIN IMMEDIATE", "BEGIN; SAVEPOINT a"])
    db = connect("shop", f"&writers={writers}", cached_statements=rng.choice([0, 100]))
    if rng.random() < 0.5:
        overlap(connect("shop"), connect("shop"))
    question = rng.choice(FORMS).format(rng.choice(NAMES))
    before = rng.choice([[], [], ["SELECT 1 FROM ours WHERE id = 0"], [WRITE]])
    steps = [*begin.split("; "), *before, question, *rng.sample(["rival", WRITE], 2)]
    for _ in range(2):
        is_saved, has_rival = commits(db, steps)
        raced += has_rival
        if is_saved and has_rival:
            stale.append((writers, steps))
    if not any(commits(db, [it for it in steps if it != "rival"])[0] for _ in range(3)):
        starved.append((writers, steps))
    db.close()
need(raced >= 30, f"the rival committed only {raced} times")

db, rival = connect("shop"), connect("shop")
searches = [commits(db, ["BEGIN IMMEDIATE", "SELECT * FROM notes('sea')", "rival", WRITE])[0] for _ in range(5)]
summary = f"{len(stale)} of {raced} were stale {stale[:3]}; {starved} never committed; the searches did: {searches}"
verdict(stale or starved or not any(searches), summary)
