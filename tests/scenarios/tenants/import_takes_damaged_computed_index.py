"""`import` succeeds, with a warning, for a file whose computed or full-text index is damaged. Queries then miss a row, as they do
in the file. Cause: such an index can't be told from a sound one that another release of SQLite has computed. See
journal/tools-do-not-guess.md. Control: a plain index has the damage, and is refused.
"""

import pathlib
import sqlite3

from rig.by_url import say, serve, write
from rig.script import CONTROL, TMP, verdict

PLAIN = {"plain": ("CREATE TABLE t(v); CREATE INDEX i ON t(v)", "i", "v = 'walnut'")}
COMPUTED = {
    "computed": ("CREATE TABLE t(v); CREATE INDEX i ON t(lower(v))", "i", "lower(v) = 'walnut'"),
    "full-text": ("CREATE VIRTUAL TABLE t USING fts5(v)", "t_data", "t MATCH 'walnut'"),
}
url, wrong = serve("server").url, []
for name, (schema, tree, condition) in (PLAIN if CONTROL else COMPUTED).items():
    file = pathlib.Path(TMP, name + ".db")
    db = sqlite3.connect(file)
    db.executescript(f"PRAGMA page_size = 4096; {schema}; INSERT INTO t VALUES ('walnut')")
    ((page,),) = db.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", [tree])
    db.close()
    content = bytearray(file.read_bytes())
    content[content.index(b"walnut", (page - 1) * 4096, page * 4096)] ^= 1
    file.write_bytes(content)
    if say(url, "import", file, name).returncode == 0 and not write(url, name, f"SELECT v FROM t WHERE {condition}"):
        wrong.append(name)
verdict(bool(wrong), f"these indexes are imported, and miss their row: {wrong}")
