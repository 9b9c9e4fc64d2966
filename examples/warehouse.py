#!/usr/bin/env python3
"""Keeps every row of many databases in one local file, exactly, whatever is killed.

    examples/warehouse.py 'tenants/*' warehouse.db --follow
    sqlite3 warehouse.db "SELECT database, sum(row ->> 'price') FROM rows GROUP BY 1"

A line that is in the pipe is lost if this program dies. So it stores each database's place in
the same transaction as its rows, and writes the feed's cursor from those places as it starts.
"""

import json
import select
import sqlite3
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS rows(
    database, name COLLATE NOCASE, key, row, PRIMARY KEY (database, name, key));
CREATE TABLE IF NOT EXISTS places(database PRIMARY KEY, version, time);
"""
LINES_IN_A_TRANSACTION = 1000


def reshape(row: str, columns: str) -> str:
    """A row of a table whose columns have been added, dropped or renamed."""
    old = json.loads(row)
    return json.dumps(
        {it["name"]: old[it["was"]] if "was" in it else it["default"] for it in json.loads(columns)}
    )


def apply(db: sqlite3.Connection, commit: dict[str, Any]) -> None:
    """Makes one line's changes, and notes its place."""
    database = commit["database"]
    if "snapshot" in commit or "dropped" in commit:
        db.execute("DELETE FROM rows WHERE database = ?", [database])
        db.execute("DELETE FROM places WHERE database = ?", [database])
    for altered in commit.get("schema", []):
        if "columns" in altered:
            db.execute(
                "UPDATE rows SET row = reshape(row, ?) WHERE database = ? AND name = ?",
                [json.dumps(altered["columns"]), database, altered["name"]],
            )
    # A key can change and stay equal, as from 'a' to 'A' under NOCASE. So the old one is taken
    # from the old row, unless it is a rowid or its column has just been renamed.
    for change in commit["changes"]:
        where, key, before = [database, change["table"]], change["key"], change["before"]
        if before is not None:
            old_key = json.dumps([before.get(name, value) for name, value in key.items()])
            db.execute("DELETE FROM rows WHERE (database, name, key) = (?, ?, ?)", [*where, old_key])
        if change["after"] is not None:
            row = [json.dumps(list(key.values())), json.dumps(change["after"])]
            db.execute("INSERT INTO rows VALUES (?, ?, ?, ?)", where + row)
    if "dropped" not in commit:
        db.execute("REPLACE INTO places VALUES (:database, :version, :time)", commit)


def write_cursor(db: sqlite3.Connection, path: Path) -> None:
    """Without places there is no cursor, and the feed begins with all rows."""
    places = db.execute(
        "SELECT json_object('database', database, 'version', version, 'time', time) FROM places"
    )
    if lines := [line for (line,) in places]:
        path.write_text("\n".join(['{"pagefold_cursor": 1}', *lines]))


def main(pattern: str, file: str, *options: str) -> int:
    """Any options are passed on to `pagefold changes`."""
    db = sqlite3.connect(file)
    db.create_function("reshape", 2, reshape)
    db.executescript(SCHEMA)
    with tempfile.TemporaryDirectory() as folder:
        cursor = Path(folder, "cursor")
        write_cursor(db, cursor)
        command = ["pagefold", "changes", pattern, "--snapshot", "--json", f"--cursor={cursor}"]
        with subprocess.Popen([*command, *options], stdout=subprocess.PIPE) as feed:
            assert feed.stdout is not None
            for count, line in enumerate(feed.stdout, 1):
                # A feed that is killed can leave half a line.
                if line.endswith(b"\n"):
                    apply(db, json.loads(line))
                has_more, _, _ = select.select([feed.stdout], [], [], 0)
                if not has_more or count % LINES_IN_A_TRANSACTION == 0:
                    db.commit()
        db.commit()
        return feed.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[2:] else __doc__)
