"""After `locks --end`, the extension, `migrate` and the gateway each run what was ended again, and save it.
Promise: monitoring.md, "Who holds the lock".
"""

import json
import os

from rig.by_url import connect, must, pf, say, serve
from rig.connections import one, start_python
from rig.gateway import Stream, gateway, statement
from rig.script import TMP, give_up, in_thread, verdict

COUNT = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < {}) SELECT count(*) FROM c"
SLOW = f"DELETE FROM orders WHERE n + 10000 < ({COUNT})"
SITE = """
    db = connect(sys.argv[1])
    while True:
        try:
            db.execute('UPDATE orders SET n = n + 1 WHERE id = 2')
        except sqlite3.Error:
            pass
        time.sleep(0.05)
"""
JOB = """
    db = connect(sys.argv[1], '&writers=one')
    time.sleep(1)
    try:
        for steps in 5000, int(sys.argv[3]):
            db.execute(sys.argv[2], [steps])
    except sqlite3.Error as error:
        print(error.sqlite_errorname)
"""
os.environ["PAGEFOLD_URL"] = url = serve("server").url
door = gateway()


def lone_statement(name, steps):
    """It takes the lock only once it has lost to the site."""
    sites = [start_python(SITE, name, busy_timeout=0.2) for _ in range(2)]
    answer = start_python(JOB, name, SLOW.format("?"), str(steps), busy_timeout=600).communicate()[0]
    for site in sites:
        site.kill()
    return answer


def migration(name, steps):
    os.mkdir(f"{TMP}/{name}")
    with open(f"{TMP}/{name}/001_tidy.sql", "w") as step:
        step.write(SLOW.format(steps) + ";")
    return pf(url, "migrate", name, f"{TMP}/{name}")


def batch(name, steps):
    texts = "BEGIN EXCLUSIVE", SLOW.format(steps), "COMMIT"
    return Stream(door.port, name).send({"type": "batch", "batch": {"steps": [{"stmt": statement(it)} for it in texts]}})


def survives_its_end(run):
    """The statement is made slower until it has been ended."""
    for number in range(4):
        name, answers = f"{run.__name__}{number}", []
        db = connect(url, name, timeout=60)
        db.executescript("CREATE TABLE orders(id INTEGER PRIMARY KEY, n); INSERT INTO orders VALUES (1, 0), (2, 0), (3, 0)")
        thread = in_thread(lambda: answers.append(run(name, 6_000_000 << number)))  # noqa: B023
        while thread.is_alive() and not any(it["age_s"] >= 0.3 for it in json.loads(must(url, "locks", name, "--json"))):
            thread.join(0.05)
        has_ended = "has ended" in say(url, "locks", name, "--end").stdout
        thread.join()
        print(run.__name__, answers)
        if has_ended:

            is_told = "INTERRUPT" in str(answers) or "pagefold locks" in str(answers)
            return not is_told or one(db, "SELECT count(*) FROM orders") != 3
    return give_up(f"the {run.__name__} was never ended")


wrong = [run.__name__ for run in (lone_statement, migration, batch) if survives_its_end(run)]
verdict(bool(wrong), f"saved or not told after their end: {wrong}")
