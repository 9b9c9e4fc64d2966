"""Quayline's whole mix, back to back, from several processes that each use one driver.

A process reads its requests from a file, says that it is ready, and is told when to count. It answers with a line of JSON.
"""

import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from release import REPOSITORY, Cluster, Release, output

HERE = Path(__file__).parent
NAMES = ["python", "django", "sqlalchemy", "node", "run"]
SHARES = {"search": 50, "history": 25, "book": 12, "pay": 5, "edit": 5, "cancel": 3}
MOST_IN_A_SECOND = 5000
CHECKS = """
PRAGMA integrity_check;
SELECT count(*) FROM slots s WHERE booked != (SELECT count(*) FROM bookings b
    WHERE b.resource_id = s.resource_id AND b.day BETWEEN s.day - 6 AND s.day AND b.day + nights > s.day);
SELECT count(*) FROM bookings b WHERE paid_cents != (SELECT total(amount_cents) FROM payments WHERE booking_id = b.id);
SELECT count(*) FROM bookings;
"""


def draw(count: int, resources: int, customers: int) -> list[dict[str, Any]]:
    ranks = range(1, resources + 1)
    scattered = random.Random(0).sample(ranks, resources)
    popular = random.choices(scattered, [rank**-0.9 for rank in ranks], k=count)
    return [
        {
            "kind": kind,
            "resource": resource,
            "customer": random.randint(1, customers),
            "day": random.randrange(random.choice([30, 358])),
            "nights": 14 if kind == "search" else random.randint(1, 7),
            "note": random.randbytes(random.randint(10, 60)).hex(),
        }
        for kind, resource in zip(random.choices(list(SHARES), list(SHARES.values()), k=count), popular, strict=True)
    ]


def install_packages(release: Release, cluster: Cluster) -> None:
    for source, variable in ("python/pagefold", "PYTHONPATH"), ("node", "NODE_PATH"):
        package = cluster.folder / variable / "pagefold"
        shutil.copytree(release.clients / source, package)
        shutil.copy(release.programs / "libpagefold.so", package)
        cluster.environment[variable] = str(package.parent)
    cluster.environment["NODE_PATH"] += f":{REPOSITORY}/target/clients/node_modules"


def drive(cluster: Cluster, name: str, plans: list[Path], seconds: float) -> list[dict[str, Any]]:
    """Each process's answer."""
    command: list[str | Path] = ["node", HERE / "shop.js"] if name == "node" else [sys.executable, "-B", HERE / "shop.py", name]
    if name == "run":
        command = ["env", "PAGEFOLD_LOOKS_INSIDE=1", cluster.program, "run", "--files=run.db=run", "--", *command]
    pipe = subprocess.PIPE
    processes = [
        subprocess.Popen([*command, plan], stdin=pipe, stdout=pipe, text=True, env=cluster.environment, cwd=cluster.folder)
        for plan in plans
    ]
    assert all(process.stdout and process.stdout.readline() == "ready\n" for process in processes)
    start = time.time() + 1
    for process in processes:
        print(json.dumps([start, start + seconds]), file=process.stdin, flush=True)
    return [json.loads(process.communicate()[0]) for process in processes]


def measure(release: Release, file: Path, names: list[str], processes: int, seconds: float) -> dict[str, float]:
    figures: dict[str, float] = {}
    counts = [f"SELECT count(*) FROM {table}" for table in ["resources", "customers", "bookings"]]
    resources, customers, bookings = map(int, output("sqlite3", file, *counts).split())
    with release.cluster() as cluster:
        install_packages(release, cluster)
        plans = [cluster.folder / f"requests-{number}.json" for number in range(processes)]
        for plan in plans:
            plan.write_text(json.dumps(draw(int(MOST_IN_A_SECOND * (1 + seconds)), resources, customers)))
        for name in names:
            cluster.run("import", file, name)
            answers = drive(cluster, name, plans, seconds)
            cluster.run("export", name, cluster.folder / "exported.db", "--force")
            found = output("sqlite3", cluster.folder / "exported.db", CHECKS).split()
            assert found == ["ok", "0", "0", str(bookings + sum(answer["balance"] for answer in answers))], found
            latencies = sorted(latency for answer in answers for latency in answer["latencies"])
            figures[f"{name}, a second"] = round(len(latencies) / seconds)
            figures[f"{name}, µs of CPU"] = round(1e6 * sum(answer["cpu"] for answer in answers) / len(latencies))
            figures[f"{name}, p99 in ms"] = round(1000 * latencies[len(latencies) * 99 // 100], 1)
    return figures
