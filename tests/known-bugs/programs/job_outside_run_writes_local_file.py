#!/usr/bin/python3
"""A job outside `pagefold run` writes a local file in the place of one that a `*` matches, and succeeds.

The control names the file in full. Cause: none of our code runs in that job, and a `*` matches more names than can be barred.
"""
from lib import TMP, call, must, need, serve, under_run, verdict


def job_succeeds(files: str, file: str) -> bool:
    must(call([*under_run(files), "true"], cwd=TMP))
    return call(["sqlite3", file, "CREATE TABLE t(n)"], cwd=TMP).returncode == 0


serve()
need(not job_succeeds("ann.db=t/ann", "ann.db"), "the control failed")
verdict(job_succeeds("*.db=t/*", "bob.db"), "the job wrote a local file")
