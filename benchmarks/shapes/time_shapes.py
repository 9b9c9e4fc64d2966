"""Times writers beside readers in many small shapes, in new processes and in warm ones. It finds what a release has made slower.

    sudo scripts/far scripts/bench-shapes --programs RELEASE
    sudo scripts/far scripts/bench-shapes

Each shape prints a line: commits a second and the share of attempts that were busy, first among processes that have
just started, and then once they have run for a while. A wrong answer ends the script.
"""

import argparse
import json
import multiprocessing
import os
import random
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "orders"))
from place import REPOSITORY, servers  # type: ignore[import-not-found]
from shapes import SHAPES, Errand, one

#: Scenarios of `pagefold bench`, which calls SQLite's C interface.
IN_C = ["queue", "mixed", "stock", "bank", "orm"]
#: How often something came about, by the phase of the run.
Counts = Counter[tuple[int, str]]
NEW, WARM, PHASES = 0, 2, 3


def connect(programs: Path, name: str) -> sqlite3.Connection:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(str(programs / "libpagefold.so"))
    return sqlite3.connect(f"file:{name}?vfs=pagefold&create=1", uri=True, isolation_level=None, timeout=5)


def create(programs: Path, name: str) -> None:
    connect(programs, name).executescript(SHAPES[name].schema + "; CREATE TABLE worker(id INTEGER PRIMARY KEY)")


def tally(programs: Path, name: str) -> int:
    return one(connect(programs, name), SHAPES[name].tally)


def persist(db: sqlite3.Connection, errand: Errand) -> tuple[int | None, int]:
    """What an errand returns in the end, and how often it was busy."""
    busy = 0
    while True:
        try:
            return errand(db), busy
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY:
                raise
        db.rollback()
        busy += 1
        time.sleep(random.uniform(0, 0.005))


def work(options: argparse.Namespace, name: str) -> Counts:
    db, counts = connect(options.programs, name), Counts()
    # Most applications have written something without BEGIN, which changes what a process expects of its readers.
    persist(db, lambda db: db.execute("INSERT INTO worker VALUES (?)", [os.getpid()]).rowcount)
    shares, errands = zip(*SHAPES[name].errands, strict=True)
    gate.wait(120)
    began, phase = time.monotonic(), 0
    while phase < PHASES:
        added, busy = persist(db, random.choices(errands, shares)[0])
        phase = int((time.monotonic() - began) / options.seconds)
        counts.update({(phase, "commits"): added is not None, (phase, "busy"): busy, (phase, "attempts"): busy + 1})
        counts[NEW, "tally"] += added or 0
    return counts


def in_python(options: argparse.Namespace, name: str) -> list[tuple[float, float]]:
    # This process never loads the extension, so each that it forks knows nothing.
    with ProcessPoolExecutor(1) as keeper:
        keeper.submit(create, options.programs, name).result()
    with ProcessPoolExecutor(options.processes) as workers:
        counts = sum(workers.map(work, [options] * options.processes, [name] * options.processes), Counts())
    with ProcessPoolExecutor(1) as keeper:
        if (found := keeper.submit(tally, options.programs, name).result()) != counts[NEW, "tally"]:
            sys.exit(f"{name}: the tally is {found}, and {counts[NEW, 'tally']} was acknowledged")
    return [(counts[it, "commits"] / options.seconds, counts[it, "busy"] / max(counts[it, "attempts"], 1)) for it in (NEW, WARM)]


def in_c(options: argparse.Namespace, name: str) -> list[tuple[float, float]]:
    command = [options.programs / "pagefold", "bench", name, f"--on={os.environ['PAGEFOLD_URL']}", "--mb=5", "--json"]
    command += [f"--processes={options.processes}", f"--seconds={options.seconds}"]
    outputs = (subprocess.check_output([*command, f"--warmup={it * options.seconds}"]) for it in (NEW, WARM))
    return [(report["write_goodput"], report["abort_rate"]) for report in (json.loads(it.splitlines()[-1]) for it in outputs)]


parser = argparse.ArgumentParser(
    prog="bench-shapes",
    description=__doc__,
    epilog="\n".join([*(f"{name}: {it.about}" for name, it in SHAPES.items()), f"of pagefold bench: {', '.join(IN_C)}"]),
    formatter_class=argparse.RawDescriptionHelpFormatter,
)
parser.add_argument("shapes", nargs="*", default=[*SHAPES, *IN_C], help="those below, or any scenario of pagefold bench")
parser.add_argument("--programs", type=lambda it: Path(it).resolve(), default=REPOSITORY / "target/release", help="their folder")
parser.add_argument("--processes", type=int, default=64)
parser.add_argument("--seconds", type=float, default=2, help="of each of three phases: new, not counted, and warm")
arguments = parser.parse_args()
multiprocessing.set_start_method("fork")
gate = multiprocessing.Barrier(arguments.processes)
with tempfile.TemporaryDirectory() as folder, servers("cluster", arguments.programs, Path(folder)):
    for shape in arguments.shapes:
        new, warm = (in_python if shape in SHAPES else in_c)(arguments, shape)
        print(f"{shape:14} new {new[0]:6.0f} {new[1]:6.2%}  warm {warm[0]:6.0f} {warm[1]:6.2%}", flush=True)
