#!/usr/bin/python3
"""A limit: a job outside `pagefold run` writes a local file in the place of one that a `*` matches.

None of our code runs in that job, and a `*` matches more names than can be barred. The next open under `run` must fail, and
leave the job's rows in the file. A file that is named in full must be barred to the job.
"""
from rig.applications import serve, under_run
from rig.packages import must
from rig.processes import call
from rig.script import TMP, need, verdict


def job_succeeds(files: str, file: str) -> bool:
    must(call([*under_run(files), "true"], cwd=TMP))
    return call(["sqlite3", file, "CREATE TABLE t AS SELECT 'kept'"], cwd=TMP).returncode == 0


serve()
is_barred = not job_succeeds("ann.db=t/ann", "ann.db")
need(job_succeeds("*.db=t/*", "bob.db"), "the job wrote no file")
later = call([*under_run("*.db=t/*"), "sqlite3", "-bail", "bob.db", "CREATE TABLE u(n)"], cwd=TMP)
left = call(["sqlite3", "bob.db", "SELECT * FROM t"], cwd=TMP).stdout.strip()
verdict(not is_barred or later.returncode == 0 or left != "kept", f"barred: {is_barred}; {later.stderr!r}; left: {left!r}")
