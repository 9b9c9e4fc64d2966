"""libSQL's clients run random transactions, and go on after every error. Triggers and conflicts roll some back, and limits and a
restart end the streams of others. Each must save all the rows that it was told it had inserted, and be told so, or save none.
The next one must work. SEED gives other transactions.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig.gateway import CLOSE, Stream, gateway
from rig.libsql import node_client, python_client
from rig.programs import free_port, serve
from rig.script import verdict

SEED = os.environ.get("SEED", "1")
LIMITS = "--idle-transaction=2s", "--request-time=3s", "--memory=512MiB"
ENDLESS = "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q) "
TROUBLES = {
    "nothing": "SELECT 1",
    "an abort": "INSERT INTO guarded VALUES ('abort')",
    "a trigger's rollback": "INSERT INTO guarded VALUES ('rollback')",
    "a constraint's rollback": "INSERT OR ROLLBACK INTO guarded VALUES (NULL)",
    "a savepoint's rollback": "ROLLBACK TO nowhere",
    "a rollback that is none": "ROLLBACK the lot",
    "a conflict": "UPDATE contested SET n = n + 1",
    "a slow statement": ENDLESS + "INSERT INTO guarded SELECT count(*) FROM q",
    "a large answer": "SELECT zeroblob(15000000) FROM (VALUES (1), (2), (3))",
    "a large sort": ENDLESS + "SELECT randomblob(99999) FROM q ORDER BY random()",
    "a large request": "SELECT '" + "x" * (9 << 20) + "'",
    "silence": None,
}

serve()
port = free_port()
process = gateway(*LIMITS, port=port)
own = Stream(gateway().port, "shop")
schema = """CREATE TABLE saved(attempt, step); CREATE TABLE contested AS SELECT 0 AS n; CREATE TABLE guarded(how NOT NULL);
    CREATE TRIGGER guard BEFORE INSERT ON guarded BEGIN
        SELECT RAISE(ABORT, 'no') WHERE new.how = 'abort'; SELECT RAISE(ROLLBACK, 'no') WHERE new.how = 'rollback';
    END"""
own.result({"type": "sequence", "sql": schema}, CLOSE)


def plan(name, trouble):
    """Steps that are numbers insert a row. The others are troubles."""
    dice = random.Random(SEED + name)
    rest = [1, 2, *dice.sample([it for it in TROUBLES if "large" not in it and "slow" not in it], dice.randrange(2))]
    return {"name": name, "steps": [0, trouble, *dice.sample(rest, len(rest)), 3]}


def in_python(db, attempt):
    told = []
    for step in attempt["steps"]:
        try:
            if isinstance(step, int):
                db.execute("INSERT INTO saved VALUES (?, ?)", [attempt["name"], step])
                told.append(step)
            elif callable(step):
                step()
            else:
                db.execute(TROUBLES[step]) if TROUBLES[step] else time.sleep(2.5)
        except db.Error:
            # A program that is told that its transaction never began has nothing to go on with.
            if step == 0:
                break
    try:
        db.commit()
        return attempt, told
    except db.Error:
        db.rollback()
        return attempt, None


def with_sequel(attempt):
    db = python_client(port, "shop")
    outcomes = [in_python(db, attempt)]
    for again in range(20):
        outcomes.append(in_python(db, {"name": f"{attempt['name']}, sequel {again}", "steps": [0]}))
        if outcomes[-1][1]:
            return outcomes
    verdict(True, f"no transaction has worked since {attempt}")


IN_NODE = """
    const run = async ({ name, steps }) => {
        const transaction = await db.transaction("deferred"), told = [];
        const take = async (step) => {
            if (typeof step === "number") {
                await transaction.execute({ sql: "INSERT INTO saved VALUES (?, ?)", args: [name, step] });
                told.push(step);
            } else if (given.troubles[step]) await transaction.execute(given.troubles[step]);
            else await new Promise((done) => setTimeout(done, 2500));
        };
        if (name.includes("at once")) await Promise.allSettled(steps.map(take));
        else for (const step of steps) await take(step).catch(() => {});
        return transaction.commit().then(() => told, () => null);
    };
    const outcomes = [];
    await Promise.all([0, 1, 2].map(async () => {
        for (let attempt; (attempt = given.attempts.pop()); ) outcomes.push([attempt, await run(attempt)]);
    }));
    return outcomes;"""


def restart():
    global process
    process.kill()
    process.wait()
    process = gateway(*LIMITS, port=port)


with ThreadPoolExecutor(3) as pool:
    attempts = [plan(f"{way}, {it}", it) for way in ["Node", "Node at once"] for it in TROUBLES]
    from_node = pool.submit(node_client, port, "shop", IN_NODE, {"attempts": attempts, "troubles": TROUBLES})
    attempts = [plan(f"Python {number}, {it}", it) for number in range(2) for it in TROUBLES]
    outcomes = [it for some in pool.map(with_sequel, attempts) for it in some] + from_node.result()
outcomes += with_sequel({"name": "a restart", "steps": [0, restart, 1, 2]})

wrong = []
for attempt, told in outcomes:
    saved = [step for (step,) in own.once("SELECT step FROM saved WHERE attempt = ? ORDER BY 1", attempt["name"])]
    if saved != sorted(told or []):
        wrong.append(f"{attempt} was told {told}, and saved {saved}")
assert any(told is None for _, told in outcomes) and any(len(told or []) == 4 for _, told in outcomes)
verdict(wrong, "\n".join(wrong) or f"each of {len(outcomes)} transactions is whole")
