#!/usr/bin/python3
"""A program that never rolls back gets over a failed transaction, and nothing of that is saved.

A BEGIN succeeds after a failed COMMIT, or Prisma would hang. A driver that may have dropped that error
must still be told, by the next statement. After any other failure one BEGIN fails, since it may be another task's.
"""

import itertools
import os
import signal

os.environ["PAGEFOLD_TIMEOUT"] = "2"
from rig.c_interface import Db, elsewhere
from rig.connections import SERIES, attempt, connect, failed
from rig.programs import serve
from rig.script import need, verdict


def lose_commit(name, db):
    db.execute("UPDATE stock SET n = n * 2")
    elsewhere(name, "UPDATE stock SET n = 7")
    need(failed(attempt(db, "COMMIT")), "the commit did not lose")


def meet_outage(_, db):
    server.send_signal(signal.SIGSTOP)
    outcome = attempt(db, "SELECT sum(length(v)) FROM cold")
    server.send_signal(signal.SIGCONT)
    need(failed(outcome), "the read did not fail")


server, wrong = serve("--turn-lease", "0"), []
cases = itertools.product([connect, Db], [lose_commit, meet_outage], ["", " IMMEDIATE", " EXCLUSIVE"])
for number, (driver, fault, begin) in enumerate(cases):
    name = f"shop{number}"
    cold = f"CREATE TABLE cold AS {SERIES % 300} SELECT randomblob(900) AS v FROM q"
    elsewhere(name, "CREATE TABLE log(line)", "CREATE TABLE stock AS SELECT 1 AS n", cold)
    db = driver(name, timeout=20 if driver is connect else 20_000)
    db.execute("BEGIN")
    db.execute("INSERT INTO log VALUES ('lost')")
    fault(name, db)
    told = []
    for job in 1, 2, 3:
        for sql in "BEGIN" + begin, f"INSERT INTO log VALUES ({job})", "COMMIT":
            if failed(attempt(db, sql)):
                told.append(sql.split()[0])
                break
    saved = elsewhere(name, "SELECT line FROM log")
    refused = ["BEGIN"] if fault is meet_outage else ["INSERT", "BEGIN"] if driver is Db else []
    if (told, saved) != (refused, [(1,), (2,), (3,)][len(refused) :]):
        wrong.append((driver.__name__, fault.__name__, begin, told, saved))

# A transaction that an error has left sound is not ended so.
db, holder = connect("shop0", "&writers=one", timeout=0.1), connect("shop0", timeout=20)
holder.execute("BEGIN EXCLUSIVE")
db.execute("BEGIN")
db.execute("SELECT n FROM stock").fetchall()
need(failed(attempt(db, "INSERT INTO log VALUES ('late')")), "the write was not busy")
holder.rollback()
for error in "SELECT abs(-9223372036854775807 - 1)", "BEGIN":
    if not failed(attempt(db, error)) or not db.in_transaction:
        wrong.append(("a sound transaction", error))
verdict(wrong, f"driver, fault, kind of BEGIN, what failed and what was saved: {wrong}")
