"""A host that unloads its SQLite dies of SIGSEGV once it has loaded another, as Node does with better-sqlite3 13 in workers.

The extension keeps pointers into each copy that has loaded it. Here three copies of the system's SQLite are loaded, used and
unloaded in turn. The control unloads none.
"""

import shutil
import sys
from pathlib import Path

from rig.applications import python, serve
from rig.processes import call
from rig.script import BIN, TMP, need, verdict

serve()
system = next((it.split()[-1] for it in Path("/proc/self/maps").read_text().splitlines() if "/libsqlite3.so" in it), None)
need(system, "this Python does not use the system's SQLite")
copies = [shutil.copy(system, f"{TMP}/sqlite{number}.so") for number in range(3)]
PROGRAM = """
    import _ctypes, ctypes, sys

    extension, unloads = sys.argv[1].encode(), sys.argv[2] != "control"
    for sqlite in [ctypes.CDLL(path) for path in sys.argv[3:]]:
        loader, db = ctypes.c_void_p(), ctypes.c_void_p()
        assert sqlite.sqlite3_open(b":memory:", ctypes.byref(loader)) == sqlite.sqlite3_enable_load_extension(loader, 1) == 0
        assert sqlite.sqlite3_load_extension(loader, extension, None, None) == sqlite.sqlite3_close(loader) == 0
        assert sqlite.sqlite3_open_v2(b"shop", ctypes.byref(db), 6, b"pagefold") == 0
        assert sqlite.sqlite3_exec(db, b"CREATE TABLE IF NOT EXISTS jobs(a); INSERT INTO jobs VALUES (1)", None, None, None) == 0
        assert sqlite.sqlite3_close(db) == 0
        print("saved", flush=True)
        if unloads:
            _ctypes.dlclose(sqlite._handle)
"""
done = call(python(PROGRAM, BIN + "/libpagefold.so", sys.argv[-1], *copies))
need("saved" in done.stdout and done.returncode <= 0, "the program failed: " + done.stderr[-500:])
verdict(done.returncode < 0, f"{done.stdout.count('saved')} of 3 workers saved their row, and the status was {done.returncode}")
