"""Makes a release's sample of a backup, and of some forks: make_samples.py FOLDER_WITH_PROGRAMS PROTOCOL_VERSION

Run it once for each release, with that release's programs. It adds only the samples that are missing. `recovery/backup.rs`
and `security/forks.rs` open them.
"""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from pathlib import Path

programs, version = Path(sys.argv[1]).resolve(), sys.argv[2]
TESTS = Path(__file__).resolve().parents[1]
FOR_EVER = "500years"
SHIFT_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    char seconds[32] = {0};
    if (clock == CLOCK_REALTIME && readlink("shift", seconds, 31) > 0) now->tv_sec += atol(seconds);
    return failed;
}"""


def pagefold(*arguments):
    done = subprocess.run([programs / "pagefold", *arguments], check=True, stdout=subprocess.PIPE, text=True)
    return done.stdout.strip()


def sign(*arguments):
    return pagefold("token", "--key", "key", "--expires", "100years", *arguments)


def run(name, script, token=""):
    """Returns the time of the last commit."""
    with contextlib.closing(sqlite3.connect(f"file:{name}?vfs=pagefold{token}", uri=True, isolation_level=None)) as db:
        db.executescript(script)
        return db.execute("PRAGMA pagefold_time").fetchone()[0]


@contextlib.contextmanager
def server(data):
    Path(data).parent.mkdir(exist_ok=True)
    serve = [programs / "pagefold", "serve", "--data", data, "--listen", "127.0.0.1:0", "--token-keys", "trusted"]
    process = subprocess.Popen(serve, stdout=subprocess.PIPE, text=True, env={**os.environ, "LD_PRELOAD": "./shift.so"})
    try:
        os.environ["PAGEFOLD_URL"] = process.stdout.readline().strip().removeprefix("PAGEFOLD_URL=")
        yield
    finally:
        process.terminate()
        process.wait()


def create(name, script):
    run(name, script)
    pagefold("retention", name, FOR_EVER)


def fork(parent, name):
    # From version 6 on, a fork would otherwise be cleared by a commit of its own.
    pagefold("fork", parent, name, *["--same-tenant"] * (int(version) >= 6))
    pagefold("retention", name, FOR_EVER)


def make_backup(backup):
    with server("first/data"):
        create("shop", "CREATE TABLE t(text); INSERT INTO t VALUES ('one'); INSERT INTO t VALUES ('two')")
        fork("shop", "trial")
        pagefold("backup", "--to", backup)
    with server("second/data"):
        pagefold("recover", "--from", backup)
        run("shop", "INSERT INTO t VALUES ('three')")
        pagefold("backup", "--to", backup)


@contextlib.contextmanager
def forks(folder, seconds_ahead):
    """`ours/copy` is a fork of `template`, and that of `theirs/shop`, which has had a secret at the time in `time`."""
    with server(f"forks/{folder}/data"):
        create("theirs/shop", "CREATE TABLE t(a); INSERT INTO t VALUES (1)")
        token = sign("--database", "theirs/*", "--access", "write", "--subject", "secret")
        os.symlink(str(seconds_ahead), "shift")
        Path(f"forks/{folder}/time").write_text(run("theirs/shop", "UPDATE t SET a = 'secret'", f"&token={token}"))
        run("theirs/shop", "PRAGMA secure_delete = ON; PRAGMA pagefold_note = 'secret'; UPDATE t SET a = 0", f"&token={token}")
        os.unlink("shift")
        fork("theirs/shop", "template")
        fork("template", "ours/copy")
        yield


def back_up_without_parents(backup):
    for name in "theirs/shop", "template":
        pagefold("drop", name, "--forever", "--yes")
    pagefold("backup", "--to", backup)


def merge():
    for number in range(12):
        run("ours/copy", f"UPDATE t SET a = 'own {number}'")
        pagefold("gc", "ours/copy")


def make_forks(archive):
    os.mkdir("forks")
    with forks("plain", 0):
        run("ours/copy", "UPDATE t SET a = 'own'")
    for folder, seconds_ahead in ("backup", 0), ("ahead-backup", 120):
        with forks(folder, seconds_ahead):
            run("ours/copy", "UPDATE t SET a = 'own'")
            back_up_without_parents(f"forks/{folder}/backup")
        shutil.rmtree(f"forks/{folder}/data")
    # They are still ahead when a test makes the fork's first commit.
    with forks("ahead", 50 * 365 * 86400):
        pass
    with forks("ahead-merged", 120):
        merge()
        # Format 2 had no log of actions. A backup moves all of that to the pack store.
        pagefold("backup", "--to", "unused")
    shutil.rmtree("forks/ahead-merged/data/packs/actions")
    with forks("ahead-merged-alone", 120):
        merge()
        back_up_without_parents("unused-too")
    subprocess.run(["tar", "-cJf", archive, "--owner=0", "--group=0", "--numeric-owner", "-C", "forks", "."], check=True)


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "shift.so", "-xc", "-"], input=SHIFT_CLOCK, text=True, check=True)
    Path("trusted").write_text(pagefold("token", "keygen", "key"))
    os.environ["PAGEFOLD_TOKEN"] = sign("--database", "*", "--access", "admin")
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(str(programs / "libpagefold"))
    for make, sample in (make_backup, f"recovery/backup-of-version-{version}"), (make_forks, f"security/forks-{version}.tar.xz"):
        if not (TESTS / sample).exists():
            make(TESTS / sample)
