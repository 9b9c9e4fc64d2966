"""Measures Quayline through each driver, or the commands that copy or audit a database.

Each round gives each release a new cluster with TLS and tokens. The table has each figure's median and range, and its ratio
to the first release's. It fails after a wrong answer.
"""

import argparse
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import commands
import drivers
from release import REPOSITORY, Release, output


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/bench-wide", description=__doc__)
    parser.add_argument("what", nargs="+", choices=[*drivers.NAMES, "commands"])
    folders = "the folder of its programs, and its `clients`. Give it once for each release; the default is this checkout"
    parser.add_argument("--release", nargs=2, action="append", type=Path, metavar=("PROGRAMS", "CLIENTS"), help=folders)
    parser.add_argument("--mb", type=int, default=10, help="the nominal size of the database")
    parser.add_argument("--file", type=Path, help="keep the database here, or take the one that is here")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=5, help="seconds of counted traffic, after one that is not")
    return parser.parse_args()


def make_file(release: Release, mb: int, file: Path) -> None:
    with tempfile.TemporaryDirectory(dir=file.parent) as folder:
        load = ["hot", "--on=file", "--steps=load", "--keys=serial", f"--mb={mb}", f"--data={folder}"]
        output(release.programs / "pagefold", "bench", *load)
        max(Path(folder).rglob("*"), key=lambda it: it.stat().st_size).rename(file)
    output("sqlite3", file, "PRAGMA journal_mode = DELETE")


def show(name: str, by_release: list[list[float]]) -> None:
    cells: list[str] = []
    for values in by_release:
        median, first = statistics.median(values), statistics.median(by_release[0])
        cells.append(f"{median:.5g} ({min(values):.5g} to {max(values):.5g})" + (f" {median / first:.2f}" if cells else ""))
    print(name, *cells, sep=" | ")


def main(options: argparse.Namespace, scratch: Path) -> None:
    folders = options.release or [(REPOSITORY / "target/release", REPOSITORY / "clients")]
    releases = [Release(programs.resolve(), clients.resolve()) for programs, clients in folders]
    file = (options.file or scratch / "quayline.db").resolve()
    if not file.exists():
        make_file(releases[0], options.mb, file)
    figures: dict[str, list[list[float]]] = defaultdict(lambda: [[] for _ in releases])
    for _ in range(options.rounds):
        for number, release in enumerate(releases):
            found = commands.measure(release, file) if "commands" in options.what else {}
            if names := [name for name in options.what if name in drivers.NAMES]:
                found |= drivers.measure(release, file, names, options.processes, options.seconds)
            print(release.programs, found, file=sys.stderr)
            for name, value in found.items():
                figures[name][number].append(value)
    for name, by_release in figures.items():
        show(name, by_release)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(parse_options(), Path(temporary))
