"""No interruption ends a call, so a search of one long text for another is refused. Others give what SQLite's do."""

import itertools
import json

from rig.connections import connect
from rig.gateway import Stream, gateway, refusal
from rig.programs import serve
from rig.script import verdict

serve()
db = Stream(gateway().port, "shop")
db.once("CREATE TABLE t(a, b)")
# Older releases of SQLite have no `unhex`, and let `replace` return a number.
CALLS = ["instr(a, b)", "ltrim(a, b)", "replace(a, b, 'xy') || ''", "rtrim(a, b)", "trim(a, b)"]

for call in [*CALLS, "unhex(a, b)"]:
    assert "multiply" in refusal(db.once, f"SELECT {call} FROM (SELECT ?1 a, ?1 b)", "x" * 70_000).message, call
for operator in ["LIKE", "GLOB"]:
    assert "too complex" in refusal(db.once, f"SELECT ?1 {operator} ?1", "x" * 1001).message
assert db.once("SELECT instr(hex(zeroblob(8000000)) || ?1, ?1)", "x" * 200) == [(16_000_001,)]
assert db.once("SELECT unhex('00-ff', '-')") == [(b"\0\xff",)]
assert refusal(db.once, "SELECT replace(?1, 'x', ?1)", "x" * 5000).code == "SQLITE_TOOBIG"
for patch in ["json_patch", "jsonb_patch"]:
    assert "multiply" in refusal(db.once, f"SELECT {patch}('{{}}', ?)", json.dumps(dict.fromkeys(range(30_000), 1))).message
    assert db.once(f"SELECT json_array({patch}(?, ?), {patch}(NULL, 1))", '{"a":1}', '{"b":2}') == [('[{"a":1,"b":2},null]',)]
    assert "malformed JSON" in refusal(db.once, f"SELECT {patch}('{{', 1)").message

# An index that either side has written must do for the other.
db.once("CREATE INDEX by_searches ON t(instr(a, b), trim(a, b))")
values = [None, 1, 1.5, "", "1", "a1 é1", "é", "a\0b", "a\udcff", b"", b"1", b"a\xff"]
pairs = list(itertools.product(values, values))
db.once("INSERT INTO t VALUES " + ", ".join(["(?, ?)"] * len(pairs)), *itertools.chain(*pairs))
direct = connect("shop")
query = "SELECT " + ", ".join(f"typeof({it}), hex({it})" for it in CALLS) + " FROM t ORDER BY rowid"
assert db.once(query) == direct.execute(query).fetchall()
assert direct.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
verdict(False, "searches are bounded")
