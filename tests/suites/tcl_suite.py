"""SQLite's own TCL suite."""

import os
import re
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from common import HERE, JOBS, WORK, are_explained, commits, output, sqlite_source

# Files that are about the file rather than the database, by their name and then by what they call.
LEFT_OUT = {
    "runs other files, or runs for minutes": (
        r"^(all|full|quick|veryquick|extraquick|soak|permutations|memleak|rtree|session|rbu|fts3|crashtest1)$"
        r"|speed|fuzz|^thread|^big|^sort[34]|^savepoint[46]|^fts4(merge|growth|check)|^fts3rnd",
        r"run_test_suite",
    ),
    "injects faults, or brings a VFS of its own": (
        r"malloc|ioerr|fault|crash|_err$|^async|^quota|^multiplex|^cksum|^win32|^avfs|^syscall|^oserror",
        r"do_(malloc|ioerr|faultsim)_test|crashsql|testvfs|sqlite3_simulate_device|register_\w+_vfs|-vfs "
        r"|sqlite_(io_error|diskfull)",
    ),
    "reads or damages the file's bytes": (
        r"corrupt|^filefmt|^symlink",
        r"hexio_(read|write)|open \S*test\S*\.db|file attributes|btree_open|pager_open",
    ),
    "needs a write-ahead log or mmap": (r"^wal|^e_wal|^snapshot|mmap", r"(?i)journal_mode\s*=\s*'?wal"),
    "needs auto_vacuum or exclusive locking": (
        r"^autovacuum|^incrvacuum|^exclusive|^nolock",
        r"(?i)auto_vacuum\s*=\s*'?(1|2|full|incremental|\$)|locking_mode\s*=\s*'?exclusive",
    ),
    "tests file locks, or starts another program": (
        r"^lock|^shell|^superlock|^busy",
        r"launch_testfixture|do_multiclient_test|test_find_(cli|binary|sqldiff)",
    ),
}


@dataclass
class Result:
    tests: int
    failures: list
    commits: int


def reason_to_leave_out(file):
    text = file.read_text(errors="replace")
    rules = LEFT_OUT.items()
    return next(
        (why for why, (name, call) in rules if re.search(name, file.stem) or re.search(call, text)), None
    )


def run_file(file):
    prefix = f"tcl/{file.stem}/"
    command = [file.parents[1] / "testfixture", HERE / "through_pagefold.tcl", file]
    log = WORK / "tcl" / f"{file.stem}.log"
    with tempfile.TemporaryDirectory(dir=WORK) as folder, open(log, "w") as out:
        environment = os.environ | {"PAGEFOLD_FILES": f"*={prefix}*", "PAGEFOLD_WRITERS": "many"}
        ended = subprocess.run(
            ["timeout", "600", *command], cwd=folder, env=environment, stdout=out, stderr=out
        )
    text = log.read_text(errors="replace")
    failures = [name for line in re.findall(r"!Failures on these tests:(.*)", text) for name in line.split()]
    total = re.search(r"\d+ errors out of (\d+) tests", text)
    dropped = re.search(r"Dropped commits: (\d+)", text)
    return Result(
        tests=int(total[1]) if total else 0,
        failures=[
            f"{file.stem}:{name}" for name in (failures if total or ended.returncode == 0 else ["unfinished"])
        ],
        commits=commits(prefix) + (int(dropped[1]) if dropped else 0),
    )


def run(*names):
    source = sqlite_source()
    output("make", "testfixture", cwd=source)
    (WORK / "tcl").mkdir(exist_ok=True)
    reasons = {file: reason_to_leave_out(file) for file in sorted(source.glob("test/*.test"))}
    files = [source / f"test/{name}.test" for name in names] or [
        file for file in reasons if not reasons[file]
    ]
    with ThreadPoolExecutor(JOBS) as pool:
        results = list(pool.map(run_file, files))

    for reason, count in Counter(filter(None, reasons.values())).items():
        print(f"{count:5} files left out: {reason}")
    counted = [result for result in results if result.commits or result.failures]
    print(f"{len(results) - len(counted):5} files passed but committed nothing, and do not count")
    for label, group in (
        ("passed", [r for r in counted if not r.failures]),
        ("differ", [r for r in counted if r.failures]),
    ):
        tests, failed = sum(r.tests for r in group), sum(len(r.failures) for r in group)
        print(
            f"{len(group):5} files {label}: {tests} tests, {failed} failures, {sum(r.commits for r in group)} commits"
        )

    failures = [name for result in results for name in result.failures]
    return are_explained(failures, "tcl_differences.txt", logs=WORK / "tcl")
