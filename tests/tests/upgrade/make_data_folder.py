"""Makes the data folder that `data_folder.rs` opens: make_data_folder.py FOLDER_WITH_PROGRAMS OUTPUT.tar.gz

Run it once for each release, with that release's programs. The folder has every kind of layer, commits that are
only in the log, a fork, a change of page size and a dropped database, and its server was killed. From version 3 on it
also has a setting, a hold, notes and commits of rows. Beside it, `expected.json` has what the writer saw after each
commit, and what the release said of its history.
"""

import json
import os
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

programs, output = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
QUERY = """SELECT count(*) || ' ' || ifnull(sum(id * length(body)), 0) || ' ' || ifnull(sum(id * unicode(body)), 0)
           FROM notes"""
FOR_EVER = "500years"
seen = {}


def pagefold(*arguments):
    return subprocess.run([programs / "pagefold", *arguments], check=True, stdout=subprocess.PIPE).stdout


def commit(name, *statements):
    db = sqlite3.connect(f"file:{name}?vfs=pagefold", uri=True, isolation_level=None)
    db.execute("PRAGMA pagefold_note = 'a note'")
    for statement in statements:
        db.execute(statement)
        rows = db.execute(QUERY).fetchone()[0]
        seen.setdefault(name, {})[db.execute("PRAGMA pagefold_version").fetchone()[0]] = rows
    db.close()


def insert(count, size):
    return f"""WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})
               INSERT INTO notes(body) SELECT printf('%.{size}c', char(97 + i % 26)) FROM n"""


def edit(name, letter):
    update = f"UPDATE notes SET body = '{letter}' || body WHERE id % 7 = 1 AND id < 300"
    commit(name, insert(60, 200), update, "DELETE FROM notes WHERE id % 100 BETWEEN 10 AND 50")


def fill():
    for name in ["shop", "collected", "resized", "dropped"]:
        commit(name, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT)")
        pagefold("retention", name, FOR_EVER)
        edit(name, "A")
    pagefold("gc", "shop")
    commit("shop", insert(150, 10_000))
    edit("shop", "B")
    pagefold("gc", "shop")
    pagefold("fork", "shop", "fork")
    # A fork begins with a commit that clears what its parent had deleted.
    commit("fork", "SELECT 1")
    pagefold("retention", "fork", FOR_EVER)
    edit("fork", "C")
    edit("shop", "D")
    commit("shop", insert(150, 10_000))
    edit("shop", "E")

    if b"undrop" in pagefold("--help"):
        pagefold("set", "shop", "ids", "loose")
        pagefold("hold", "shop", "--until", "2500-01-01T00:00:00Z")
        commit("shop", "UPDATE notes SET body = 'row' WHERE id = 1", "INSERT INTO notes(body) VALUES ('row')")

    commit("resized", "PRAGMA page_size = 1024", "VACUUM")
    edit("resized", "F")

    pagefold("retention", "collected", "1s")
    time.sleep(2)
    pagefold("gc", "collected")
    pagefold("retention", "collected", FOR_EVER)
    edit("collected", "G")
    pagefold("drop", "dropped")


def describe(name):
    log = json.loads(pagefold("log", name, "--json"))
    return {"log": log, "rows": seen[name], "oldest": json.loads(pagefold("info", name, "--json"))["oldest_version"]}


with tempfile.TemporaryDirectory() as folder:
    serve = [programs / "pagefold", "serve", "--data", f"{folder}/data", "--listen", "127.0.0.1:0"]
    server = subprocess.Popen(serve, stdout=subprocess.PIPE, text=True, env={**os.environ, "PAGEFOLD_FORCE_ROWS": "1"})
    try:
        os.environ["PAGEFOLD_URL"] = server.stdout.readline().strip().removeprefix("PAGEFOLD_URL=")
        loader = sqlite3.connect(":memory:")
        loader.enable_load_extension(True)
        loader.load_extension(str(programs / "libpagefold"))
        fill()
        databases = {name: describe(name) for name in seen if name != "dropped"}
    finally:
        server.kill()
        server.wait()
    Path(folder, "expected.json").write_text(json.dumps({"query": QUERY, "databases": databases}, indent=1))
    anonymous = ["--owner=0", "--group=0", "--numeric-owner"]
    subprocess.run(["tar", "-czf", output, *anonymous, "-C", folder, "data", "expected.json"], check=True)
