#!/usr/bin/python3
"""With relays that really serve, a database has no more errors or moves than without them, and its folds are no further behind.

Each seed draws a slow pack store, a slow link to the owner, and a schedule of moves, large commits and faults of other servers.
It runs twice, with two relays and with none, on a database that is larger than the caches. SEEDS=4,6 chooses others.

Control: neither run has relays.
"""

import json
import os
import random
import signal
import sqlite3
import subprocess
import sys
import time

from rig.connections import why
from rig.network import firewall
from rig.processes import sh
from rig.programs import pf
from rig.relays import PACKS, await_relays, import_large, roles, start_cluster
from rig.script import CONTROL, give_up, in_thread, leave, need, verdict
from rig.stores import connect

ROWS, SECONDS = 500_000, 70
# A fold's time varies by itself, and a move delays it.
LAG_SLACK = 15


def scattered(draw, count):
    return ",".join(str(draw.randrange(1, ROWS)) for _ in range(count))


# Each kind of client: its parameters, its pause, and its transaction.
CLIENTS = [
    ("", 0.02, lambda draw: f"SELECT note FROM t WHERE id = {scattered(draw, 1)}"),
    ("", 0.02, lambda _: "SELECT max(id) FROM o"),
    ("", 0.05, lambda _: "INSERT INTO o(x) VALUES (1)"),
    ("", 0.1, lambda draw: f"INSERT INTO t(customer, note) VALUES ({draw.getrandbits(62)}, 1)"),
    ("", 0.3, lambda draw: f"UPDATE t SET note = hex(randomblob(50)) WHERE id IN ({scattered(draw, 100)})"),
    ("&writers=one", 1, lambda draw: f"BEGIN IMMEDIATE; UPDATE t SET note = 2 WHERE id = {scattered(draw, 1)}; COMMIT"),
]


def run(seed, relays):
    """Prints what became of one seed, and ends."""
    draw, errors = random.Random(seed), []
    store, rate = draw.choice([0.01, 0.04, 0.15]), draw.choice([20, 50, 200])
    servers = start_cluster(3, "--relays", relays, "--cache", "16MB", "--disk-cache", "20MB", s3=store)
    import_large("shop", ROWS)
    db = connect("shop", timeout=60)
    db.execute("CREATE TABLE files(body)")
    await_relays(servers, "shop", relays, lambda: db.execute("INSERT INTO o(x) VALUES (1)"))
    for server in servers:
        sh(f"tc qdisc add dev {server.name} root tbf rate {rate}mbit burst 128k latency 20ms")

    def attempt(connection, sql):
        try:
            connection.executescript(sql)
        except sqlite3.Error as error:
            errors.append(f"{sql[:20]}: {error.sqlite_errorname}: {why(connection)}")
            connection.rollback()

    def be_client(number, parameters, pause, transaction):
        own, connection = random.Random(f"{seed} {number}"), connect("shop", f"{parameters}&token=c{number}", timeout=15)
        while True:
            attempt(connection, transaction(own))
            time.sleep(pause)

    def count(words):
        return sum(it.log().count(words) for it in servers)

    lags, planned, takeovers = [0], 0, count("took over")
    for number, client in enumerate(CLIENTS):
        in_thread(be_client, number, *client)
    until = time.monotonic() + SECONDS
    while time.monotonic() < until:
        owner = roles(servers, "shop")[0]
        other = draw.choice([it for it in servers if it is not owner][:2])
        match draw.choice(["move", "large commit", "large commit", "no packs", "pause"]):
            case "move":
                planned += pf("move", "shop", other.address).returncode == 0
            case "large commit":
                attempt(db, f"INSERT INTO files VALUES (randomblob({draw.choice([1, 4, 12])}200000))")
            case "no packs":
                sh(other.enter + "nft -f -", input=firewall(into=[f"ip saddr {PACKS} drop"]))
                time.sleep(draw.choice([3, 22]))
                sh(other.enter + "nft delete table inet faults")
            case "pause":
                other.process.send_signal(signal.SIGSTOP)
                time.sleep(draw.uniform(0.1, 2))
                other.process.send_signal(signal.SIGCONT)
        lags += [it.metrics().get("recovery_lag_seconds", 0) for it in servers]
        time.sleep(2)
    relayed = sum(it.metrics().get("relayed_commits_total", 0) for it in servers)
    need(relayed >= 50 or not relays, f"only {relayed} commits went through relays")
    moves = count("took over") - takeovers - planned
    leave(0, json.dumps({"store": store, "rate": rate, "errors": errors, "moves": moves, "lag": round(max(lags))}))


def start(seed, relays):
    """Runs this script again for one of them, in another network."""
    environment = {**os.environ, "IN_OWN_NET": "", "ONE_RUN": f"{seed} {relays}"}
    return subprocess.Popen([sys.executable, *sys.argv], env=environment, stdout=subprocess.PIPE, text=True)


def outcome(process):
    said = process.communicate()[0]
    return json.loads(said.splitlines()[-1]) if process.returncode == 0 else give_up(said)


if "ONE_RUN" in os.environ:
    run(*map(int, os.environ["ONE_RUN"].split()))
worse = []
for seed in os.environ.get("SEEDS", "1,2,3,5,7").split(","):
    relayed, plain = map(outcome, [start(seed, 0 if CONTROL else 2), start(seed, 0)])
    print(f"seed {seed}: with relays {relayed}, and without {plain}", flush=True)
    if (
        len(relayed["errors"]) > len(plain["errors"])
        or relayed["moves"] > plain["moves"]
        or relayed["lag"] > max(plain["lag"], 45) + LAG_SLACK
    ):
        worse.append(seed)
verdict(worse, f"relays added errors, moves or lag in these seeds: {worse}")
