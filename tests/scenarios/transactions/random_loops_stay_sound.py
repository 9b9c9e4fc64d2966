#!/usr/bin/python3
"""Loops over tables, full-text queries and R-trees, and jobs in batches, finish beside a writer that grows and shrinks the file.

Each begins after other queries. What they and the other writer have saved must all be there, in a sound file.
"""

import random

from rig.connections import attempt, failed, overlap
from rig.lone import connect
from rig.programs import serve
from rig.script import verdict

serve()
random.seed(1)
QUERIES = "SELECT n FROM t", "SELECT rowid FROM f('w')", "SELECT id FROM r WHERE a >= 0"


def run(db, sql, *values):
    outcome = attempt(db, sql, values)
    failed(outcome) and verdict(True, f"{sql} gave {outcome}")
    return outcome


def churn(db, table, kept):
    key = max(kept, default=0) + 1
    kept[key] = random.randbytes(random.randrange(30000))
    run(db, f"INSERT INTO {table}(rowid, n) VALUES (?, ?)", key, kept[key])
    if random.random() < 0.6:
        del kept[key := random.choice(list(kept))]
        run(db, f"DELETE FROM {table} WHERE rowid = ?", key)


for writers in "one", "many":
    db, other, third = connect(writers, "&writers=" + writers), connect(writers), connect(writers)
    other.executescript("""CREATE TABLE t(n); CREATE TABLE u(n); CREATE TABLE v(n); INSERT INTO t VALUES (1), (2), (3), (4), (5);
        CREATE TABLE b(n); INSERT INTO b VALUES (zeroblob(9000));
        CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f SELECT 'w' FROM t;
        CREATE VIRTUAL TABLE r USING rtree(id, a, b); INSERT INTO r SELECT n, n, n FROM t""")
    ours, theirs = {}, {}
    for number in range(40):
        if number < 10:
            [run(db, "SELECT sum(length(hex(n))) FROM v") for _ in range(number)]
        if writers == "one" and number % 2:
            overlap(other, third), run(db, "BEGIN")
            for (n,) in db.execute(QUERIES[0]):
                n == 1 and churn(other, "v", theirs)
                db.in_transaction or run(db, "BEGIN")
                churn(db, "u", ours), run(db, "SAVEPOINT s"), churn(db, "u", dict(ours)), run(db, "ROLLBACK TO s")
                run(db, "COMMIT")
            continue
        for (n,) in db.execute(QUERIES[0] if number < 10 else random.choice(QUERIES)):
            churn(other, "v", theirs)
            with db.blobopen("b", "n", 1) as blob:
                blob.write(last := bytes([number + n]) * 9000)
            churn(other, "v", theirs), churn(db, "u", ours)
    found = [dict(run(third, "SELECT rowid, n FROM " + table)) for table in "uvb"]
    if found != [ours, theirs, {1: last}] or run(third, "PRAGMA integrity_check") != [("ok",)]:
        verdict(True, "the file does not have what was saved")
verdict(False, "every loop finished, and the file has what was saved")
