#!/usr/bin/python3
"""A new worker's first claim of a job, after a plain `BEGIN`, waits for the worker before it, once others have lost there."""

import sqlite3
from urllib.request import ProxyHandler, build_opener

from rig.connections import connect, start_python
from rig.programs import free_address, serve
from rig.script import need, verdict, wait_for

HEAD = "SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1"
metrics = free_address()
serve("--force-rows", "--turn-lease", "60s", "--metrics", metrics)
holder, loser = connect("shop"), connect("shop")
holder.executescript("""CREATE TABLE jobs(id INTEGER PRIMARY KEY, state, n);
    INSERT INTO jobs VALUES (1, 0, 0), (2, 0, 0), (3, 9, 0); BEGIN IMMEDIATE; ROLLBACK""")
for column in "n", "state":
    loser.executescript(f"BEGIN; SELECT {column}, n FROM jobs WHERE id = 3")
    holder.execute("UPDATE jobs SET n = 1 * n + 1 WHERE id = 3")
    try:
        loser.execute("UPDATE jobs SET n = -1 WHERE id = 3"), loser.execute("COMMIT")
        need(False, "a stale write has committed")
    except sqlite3.OperationalError:
        loser.rollback()
        loser.executescript("BEGIN IMMEDIATE; UPDATE jobs SET n = n + 1 WHERE id = 3; COMMIT")

holder.execute("BEGIN IMMEDIATE")
holder.execute("UPDATE jobs SET state = 1 WHERE id = ?", holder.execute(HEAD).fetchall()[0])
worker = start_python(
    f"""
    db = connect('shop'); db.execute('BEGIN')
    job = db.execute({HEAD!r}).fetchall()[0]
    db.execute('UPDATE jobs SET state = 1 WHERE id = ?', job); db.execute('COMMIT')
    print(*job)
    """,
    busy_timeout=120,
)


def read_metrics():
    return build_opener(ProxyHandler({})).open(f"http://{metrics}/metrics").read().decode().splitlines()


def is_waiting():
    return any(it.startswith("pagefold_waiting_writers") and float(it.split()[-1]) for it in read_metrics())


need(wait_for(lambda: is_waiting() or worker.poll() is not None, 100), "the worker neither waited nor ended")
holder.execute("COMMIT")
claimed = worker.stdout.read().strip()
verdict(claimed != "2", f"the new worker claimed {claimed or 'nothing'}")
