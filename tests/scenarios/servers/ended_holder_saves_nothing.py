"""A holder that `locks --end` has ended goes on, gets an error that invites a retry, or saves its part in an attached file.
Promise: monitoring.md, "Who holds the lock".

Each round makes a random holder, ends it, and has it go on with random statements. The second argument is a seed.
"""

import json
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

from rig.by_url import connect, pf, serve
from rig.connections import attempt, start_python
from rig.script import TMP, verdict

HOLDER = """
    name, before, after, has_cursor = json.loads(sys.argv[1])
    db = connect(name)
    for sql in before:
        if sql.startswith('BEGIN') and has_cursor:
            cursor = db.execute('SELECT a FROM t')
        db.execute(sql).fetchall()
    print('holding'), input()
    def attempt(sql):
        try:
            return db.execute(sql).fetchall() and 'ok' or 'ok'
        except sqlite3.Error as error:
            return error.sqlite_errorname
    print(json.dumps([attempt(sql) for sql in after]))
"""
READ, WRITE, WRITE_OTHER = "SELECT count(*) FROM t", "UPDATE t SET a = 'ended'", "INSERT INTO other.mail VALUES ('ended')"
SPILL = "INSERT INTO t SELECT randomblob(400000) FROM t LIMIT 3"
url, seed = serve("server").url, int(sys.argv[2]) if sys.argv[2:] else 1


def play(number):
    chance, name = random.Random(seed * 1000 + number), f"shop{number}"
    is_plain, other = chance.random() < 0.3, chance.choice([None, f"{TMP}/{name}.db", f"file:mail{number}?vfs=pagefold"])
    wants_cursor = chance.random() < 0.4 and not is_plain
    attach = [f"ATTACH '{other}' AS other"] * bool(other)
    judge = connect(url, name, timeout=60)
    judge.executescript("CREATE TABLE t(a); INSERT INTO t VALUES (1), (2), (3)")
    if other:
        judge.executescript(f"{attach[0]}; CREATE TABLE other.mail(a)")
    begin = chance.choice(["BEGIN EXCLUSIVE", "BEGIN TRANSACTION locked"])
    if other and other.startswith("file:"):
        # A transaction can write only one of Pagefold's databases.
        begin, steps = "BEGIN TRANSACTION locked", [READ, WRITE_OTHER]
    else:
        steps = [READ, WRITE, "SAVEPOINT s", *[WRITE_OTHER] * bool(other)]
    work = chance.sample(steps, chance.randint(0, len(steps)))
    work += ["RELEASE s"] * ("SAVEPOINT s" in work) + [SPILL] * (WRITE in work and chance.random() < 0.5)
    before = [*attach, *["CREATE TEMP TABLE scratch(a)"] * chance.randint(0, 1), "PRAGMA cache_size = 20", begin, READ, *work]
    after = chance.choices(steps, k=chance.choice([0, 0, 1, 3])) + ["COMMIT"] * 2
    case = json.dumps([name, before, after, wants_cursor and begin == "BEGIN EXCLUSIVE"])
    mode = dict(os.environ, PAGEFOLD_SQLITE_INTERNALS="off" if is_plain else "on")
    holder = start_python(HOLDER, case, busy_timeout=60, env=mode)
    if holder.stdout.readline() != "holding\n":
        return f"{case} got no lock"
    has_ended = "has ended" in pf(url, "locks", name, "--end").stdout
    answers = json.loads(holder.communicate("\n")[0])
    rows = attempt(judge, "SELECT a FROM t" + " UNION ALL SELECT a FROM other.mail" * bool(other))
    is_right = has_ended and answers[0] == "SQLITE_INTERRUPT" and "ok" not in answers[-2:] and rows == [(1,), (2,), (3,)]
    return not is_right and f"{case}, plain: {is_plain}, ended: {has_ended}, was told {answers}, left {str(rows)[:80]}"


with ThreadPoolExecutor(4) as pool:
    wrong = list(filter(None, pool.map(play, range(48))))
verdict(bool(wrong), f"{len(wrong)} of 48 ended holders went wrong" + "".join("\n" + it for it in wrong))
