"""What the suites share."""

import json
import os
import re
import subprocess
import sys
from fnmatch import fnmatchcase
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
BUILT = Path(os.environ.get("PAGEFOLD_BUILT", REPOSITORY / "target/release")).resolve()
WORK = Path(os.environ.get("SUITES_FOLDER", REPOSITORY / "target/suites"))
FORCES_ROWS = "--rows" in sys.argv
JOBS = int(os.environ.get("SUITES_JOBS", min(8, os.cpu_count())))


def output(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def commits(prefix):
    """The commits in the databases whose names start with `prefix`: the proof that a suite used them."""

    def ask(*arguments):
        return json.loads(output(BUILT / "pagefold", *arguments, "--json"))

    return sum(ask("info", db["name"])["version"] for db in ask("list") if db["name"].startswith(prefix))


def sqlite_source():
    """Debian's source package of SQLite, configured, fetched without changing this machine's apt."""
    folder = WORK / "sqlite"
    if not list(folder.glob("sqlite3-*/Makefile")):
        for part in "sources", "lists/partial":
            (folder / part).mkdir(parents=True, exist_ok=True)
        for file in Path("/etc/apt/sources.list"), *Path("/etc/apt/sources.list.d").glob("debian.*"):
            if file.exists():
                sources = re.sub(r"(?m)^(Types: |)deb\b(?!-)", r"\1deb-src", file.read_text())
                (folder / "sources" / file.name).write_text(sources)
        settings = ["Etc::SourceList=/dev/null", f"Etc::SourceParts={folder}/sources", "Cache::pkgcache="]
        settings += [f"State::Lists={folder}/lists", "Cache::srcpkgcache="]
        apt = ["apt-get", "-qq", *(f"-oDir::{setting}" for setting in settings)]
        output(*apt, "update")
        output(*apt, "source", "sqlite3", cwd=folder)
        features = "--enable-fts4", "--enable-fts5", "--enable-rtree"
        output("./configure", *features, "CFLAGS=-O1", cwd=next(folder.glob("sqlite3-*/")))
    return next(folder.glob("sqlite3-*/"))


def are_explained(failures, differences, logs):
    """Checks failures against a file of patterns, in which comments give the reasons."""
    lines = (HERE / differences).read_text().splitlines()
    if FORCES_ROWS and (more := HERE / f"rows_{differences}").exists():
        lines += more.read_text().splitlines()
    patterns = [word for line in lines if not line.startswith("#") for word in line.split()]
    unexplained = [name for name in failures if not any(fnmatchcase(name, pattern) for pattern in patterns)]
    print(
        f"{len(unexplained)} failures are not in {differences}; the logs are in {logs}",
        *unexplained,
        sep="\n",
    )
    return not unexplained
