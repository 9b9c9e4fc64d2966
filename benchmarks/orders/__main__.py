"""Places orders through a real ORM from many processes, checks them, and prints one line of JSON.

The rate also goes to standard error, on a line of its own.
The figures have the names that `pagefold bench` gives them. The exit status is 1 after a wrong answer or an error.
"""

import argparse
import functools
import gc
import importlib
import json
import multiprocessing
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import checks
import place
from work import OPENING_STOCK, price_of


def parse_options():
    parser = argparse.ArgumentParser("scripts/bench-orders", description=__doc__)
    parser.add_argument("orm", choices=["django", "sqlalchemy"])
    parser.add_argument("--on", default="cluster", help="a new `cluster` or `server`, a local `file`, or a URL")
    ways = "a `repeatable` function, one under `transaction`'s lock, plain transactions and the `middleware`, or those and a `loop`"
    parser.add_argument("--through", choices=["repeatable", "transaction", "middleware", "loop"], default="repeatable", help=ways)
    parser.add_argument("--ids", choices=["exact", "ordered", "declared", "loose"], default="exact")
    parser.add_argument("--exact", choices=["orders"], help="with `--ids loose`, the table that keeps exact ids")
    parser.add_argument("--processes", type=int, default=200)
    parser.add_argument("--products", type=int, default=50_000, help="how many there are to choose from, uniformly")
    parser.add_argument("--warmup", type=float, default=3, help="seconds of traffic before counting starts")
    parser.add_argument("--seconds", type=float, default=20, help="seconds of counted traffic")
    release = place.REPOSITORY / "target/release"
    parser.add_argument("--programs", type=Path, default=release, help="the folder of pagefold and libpagefold.so")
    return parser.parse_args()


def load(db, products):
    db.execute("PRAGMA journal_mode = WAL")
    rows = [(price_of(product), OPENING_STOCK) for product in range(1, products + 1)]
    with db:
        db.executemany("INSERT INTO products(cents, stock) VALUES (?, ?)", rows)


def run_writers(shop, options, server_pids):
    """Returns each writer's tally, and the servers' CPU time."""
    from traffic import Writer

    if options.through == "middleware":
        shop.use_middleware()
    through_function = functools.partial(shop.place_through_function, repeatable=options.through == "repeatable")
    place_order = through_function if options.through in ("repeatable", "transaction") else shop.place

    def write(pipe):
        pipe.send(Writer(place_order, options.products, *pipe.recv()).run())

    # Each writer's collector would otherwise touch, and so copy, all that has been imported.
    gc.freeze()
    forking, pipes = multiprocessing.get_context("fork"), []
    for _ in range(options.processes):
        ours, theirs = forking.Pipe()
        forking.Process(target=write, args=[theirs], daemon=True).start()
        theirs.close()
        pipes.append(ours)
    start = time.monotonic() + options.warmup
    end = start + options.seconds
    for pipe in pipes:
        pipe.send((start, end))

    def cpu_at(moment):
        time.sleep(max(0, moment - time.monotonic()))
        return place.cpu_seconds(server_pids)

    before, after = cpu_at(start), cpu_at(end)
    return [pipe.recv() for pipe in pipes], after - before


def figures(tallies, server_cpu, seconds):
    endings = sum((tally.endings for tally in tallies), Counter())
    latencies = sorted(1000 * latency for tally in tallies for latency in tally.latencies) or [0]
    commits = endings["committed"]
    return {
        "goodput": round(commits / seconds, 1),
        "abort_rate": round(endings["busy"] / max(1, endings.total()), 4),
        "abandoned": endings["abandoned"],
        "write_mean_ms": round(statistics.fmean(latencies), 2),
        "write_p50_ms": round(statistics.median(latencies), 2),
        "write_p99_ms": round(latencies[len(latencies) * 99 // 100], 2),
        "write_max_ms": round(latencies[-1], 2),
        "fewest_commits": min(tally.endings["committed"] for tally in tallies),
        "mean_commits": round(commits / len(tallies), 1),
        "server_cpu_us": round(1e6 * server_cpu / max(1, commits)),
        "client_cpu_us": round(1e6 * sum(tally.cpu_seconds for tally in tallies) / max(1, commits)),
    }


def measure(options, folder):
    programs, is_file = options.programs.resolve(), options.on == "file"
    name = str(folder / "orders.db") if is_file else f"bench-orders-{time.time_ns()}"
    with place.servers(options.on, programs, folder) as server_pids:
        # Only now can the package be imported, and with it whatever uses it.
        place.provide_package(programs, folder)
        connect = sqlite3.connect if is_file else importlib.import_module("pagefold").connect
        shop = importlib.import_module(f"with_{options.orm}").Shop(name, is_file)
        shop.create_tables()
        with closing(connect(name)) as db:
            load(db, options.products)
        if options.ids != "exact" and not is_file:
            words = [options.ids, "--exact", options.exact] if options.exact else [options.ids]
            subprocess.run([programs / "pagefold", "set", name, "ids", *words], check=True, stdout=subprocess.DEVNULL)

        tallies, server_cpu = run_writers(shop, options, server_pids)

        commits = [commit for tally in tallies for commit in tally.commits]
        in_doubt = {reference: error for tally in tallies for reference, error in tally.in_doubt.items()}
        complaints = [complaint for tally in tallies for complaint in tally.complaints]
        with closing(connect(name)) as db:
            complaints += checks.complaints(db, commits, in_doubt, options.ids, options.exact)
    return {
        "scenario": f"orders-{options.orm}",
        "engine": "file" if is_file else "pagefold",
        "through": options.through,
        "ids": options.ids,
        "exact": options.exact,
        "processes": options.processes,
        **figures(tallies, server_cpu, options.seconds),
        "errors": len(in_doubt),
        "violations": len(complaints),
        "complaints": list(dict.fromkeys([*complaints, *in_doubt.values()]))[:20],
    }


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        report = measure(parse_options(), Path(scratch))
    print(json.dumps(report), flush=True)
    print(f"{report['scenario']} through {report['through']}: {report['goodput']} orders/s", file=sys.stderr)
    sys.exit(bool(report["complaints"]))
