"""A row with many slow calls heeded no interruption. Its caller was told of an unknown outcome and found nothing, and the row was
saved later all the same. It is stopped now, whether its calls take memory or not.
"""

from rig.gateway import Stream, gateway, refusal
from rig.programs import serve
from rig.script import verdict

serve()
port = gateway("--request-time=1s").port
db = Stream(gateway().port, "shop")
db.once("CREATE TABLE t(a)")

for call in ["?1 LIKE ?2", "?1 GLOB ?3", "instr(?1, substr(?3, 2))"]:
    many = " ".join([f"WHEN ({call}) < 0 THEN 0"] * 5000)
    insert = f"INSERT INTO t VALUES (CASE {many} ELSE length(?3) END)"
    refused = refusal(Stream(port, "shop").once, insert, "x" * 500_000, "%" + "x" * 100 + "y", "*" + "x" * 100 + "y")
    if refused.code != "TIME_LIMIT":
        verdict(True, f"{call}: {refused}")

assert db.once("SELECT * FROM t") == []
assert Stream(port, "shop").once("SELECT 'ab' LIKE 'a%'") == [(1,)]
verdict(False, "a slow row is stopped, and not saved")
