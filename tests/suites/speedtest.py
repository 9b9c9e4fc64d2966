"""SQLite's speedtest1, unchanged, whose hash of every result must be the same as on a local file."""

import re
import tempfile

from common import HERE, WORK, commits, output, sqlite_source


def run():
    program, source = WORK / "speedtest1", sqlite_source() / "test/speedtest1.c"
    output("cc", "-O2", "-DSQLITE_ENABLE_RTREE", source, HERE / "load.c", "-lsqlite3", "-o", program)
    passed = True
    # "cte" stores nothing, and "trigger" fails on a local file too.
    for testset in "main", "orm", "fp", "rtree":
        with tempfile.TemporaryDirectory(dir=WORK) as folder:
            name = f"speedtest/{testset}"
            local, ours = (
                output(program, "--verify", "--testset", testset, "--size", "25", *where, cwd=folder)
                for where in (["local.db"], ["--vfs", "pagefold", name])
            )
        hashes = [re.search(r"Verification Hash: (.*)", text)[1] for text in (local, ours)]
        seconds = [re.search(r"TOTAL\.* *(.*)", text)[1] for text in (local, ours)]
        verdict = "same hash" if hashes[0] == hashes[1] else "DIFFERENT HASH"
        print(
            f"{testset:8} {verdict} of {hashes[1].split()[0]} bytes, {commits(name)} commits, {seconds[1]} against {seconds[0]} on a local file"
        )
        passed &= hashes[0] == hashes[1]
    return passed and commits("speedtest/") > 0
