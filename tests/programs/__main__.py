"""Runs other people's programs, unchanged, with 32 writers: on a local file in WAL mode, and then on Pagefold.

A program passes if no more of its operations fail on Pagefold, nothing hangs, and the database then holds exactly what
was acknowledged. `examples` runs those examples that need more packages than CI has.
"""

import argparse
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import closing
from pathlib import Path

import examples
import sites
import workers
from places import REPOSITORY, Earlier, Hung, LocalFile, Pagefold

PROGRAMS = sites.PROGRAMS | workers.PROGRAMS


def trial(name, program, place, folder, options):
    """Prints one line, and returns how many operations failed and whether all else is right."""
    shutil.copytree(folder / "made", folder / "used")
    (folder / "used/log").touch()
    try:
        with place.holding(folder / "used" / program.file) as contents:
            outcome = program.use(place, folder / "used", options.writers, options.rounds)
            with closing(sqlite3.connect(contents())) as db:
                is_sound = db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
                saved = Counter(program.saved(db))
    except Hung as error:
        print(f"{name:17} {place.name:9} HUNG: {error}", flush=True)
        return options.writers * options.rounds, False
    finally:
        shutil.copy(folder / "used/log", options.logs / f"{name}-{place.name}.log")
        shutil.rmtree(folder / "used")
    acknowledged = Counter(outcome.acknowledged)
    lost, extra, failed = (acknowledged - saved).total(), (saved - acknowledged).total(), outcome.failures.total()
    reasons = "; ".join(f"{count} × {reason}" for reason, count in outcome.failures.most_common(2))
    figures = f"{acknowledged.total():6} {failed:6} {lost:5} {extra:5} {outcome.seconds:7.1f}"
    print(f"{name:17} {place.name:9} {figures}  {'' if is_sound else 'DAMAGED '}{reasons}", flush=True)
    is_complete = acknowledged.total() + failed == options.writers * options.rounds
    return failed, is_sound and is_complete and lost == extra == 0


def passes(name, options):
    with tempfile.TemporaryDirectory() as folder:
        folder, pagefold = Path(folder), Pagefold(options.programs)
        if name == "examples":
            return examples.run(pagefold, folder)
        program = PROGRAMS[name]
        (folder / "made").mkdir()
        program.make(folder / "made")
        with closing(sqlite3.connect(folder / "made" / program.file)) as db:
            db.execute("PRAGMA journal_mode = WAL")
        rivals = [LocalFile(), *([Earlier(options.programs, options.earlier)] if options.earlier else [])]
        fewest = min(trial(name, program, place, folder, options)[0] for place in rivals)
        failed, is_right = trial(name, program, pagefold, folder, options)
        return is_right and failed <= fewest


def main():
    names = [*PROGRAMS, "examples"]
    parser = argparse.ArgumentParser(prog="tests/programs/run", description=__doc__)
    parser.add_argument("names", nargs="*", help=f"any of {', '.join(names)}; by default all")
    parser.add_argument("--programs", type=Path, help="a folder of programs to use instead of a release build")
    parser.add_argument("--earlier", type=Path, help="compare with the release in this folder too")
    parser.add_argument("--writers", type=int, default=32)
    parser.add_argument("--rounds", type=int, default=10, help="how many operations each writer tries")
    parser.add_argument("--logs", type=Path, help="keep the programs' output in this folder, even if all pass")
    options = parser.parse_args()
    if unknown := set(options.names) - set(names):
        parser.error(f"there is no program {', '.join(unknown)}")
    if not options.programs:
        subprocess.run(["cargo", "build", "--release", "--quiet"], cwd=REPOSITORY, check=True)
        options.programs = REPOSITORY / "target/release"
    keeps_logs = bool(options.logs)
    options.logs = options.logs or Path(tempfile.mkdtemp(prefix="pagefold-programs-"))
    options.logs.mkdir(parents=True, exist_ok=True)

    print(f"{'program':17} {'on':9} {'done':>6} {'failed':>6} {'lost':>5} {'extra':>5} {'seconds':>7}")
    chosen = options.names or names
    failed = [name for name in chosen if not passes(name, options)]
    print(f"{len(chosen) - len(failed)} passed, {len(failed)} failed", *failed, sep="\n")
    if failed:
        sys.exit(f"The programs' output is in {options.logs}")
    if not keeps_logs:
        shutil.rmtree(options.logs)


main()
