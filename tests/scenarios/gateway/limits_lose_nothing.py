"""Each of the gateway's limits gives its own error, saves no part of what it stops, and leaves other tenants alone."""

import http.client

from rig.gateway import CLOSE, Refused, Stream, execute, gateway, refusal
from rig.programs import serve
from rig.script import verdict, wait_for

ENDLESS = "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q) "

serve()
port, quick, small = (
    gateway(*more).port for more in [(), ("--request-time=1s", "--idle-transaction=1s"), ("--memory=128MiB",)]
)
db = Stream(port, "shop")
db.once("CREATE TABLE t(a)")


def ends_its_stream(stream, sql, code):
    """SQLite may have rolled back by itself, so what follows would be saved alone."""
    results = stream.send(*map(execute, ["BEGIN", "INSERT INTO t VALUES (1)", sql, "INSERT INTO t VALUES (2)"]))
    assert [it["error"]["code"] for it in results[2:]] == [code, "STREAM_EXPIRED"], str(results)[:500]
    assert refusal(stream.run, "INSERT INTO t VALUES (3)").code == "STREAM_EXPIRED"


ends_its_stream(Stream(quick, "shop"), ENDLESS + "INSERT INTO t SELECT count(*) FROM q", "TIME_LIMIT")
ends_its_stream(Stream(small, "shop"), ENDLESS + "SELECT randomblob(9999) FROM q ORDER BY random()", "MEMORY_LIMIT")
wide = "INSERT INTO t VALUES (1), (2), (3) RETURNING zeroblob(10000000)"
ends_its_stream(Stream(port, "shop"), wide, "TOO_LARGE")
assert refusal(db.once, wide).code == "TOO_LARGE"
assert refusal(db.once, "INSERT INTO t VALUES (zeroblob(17000000))").code == "SQLITE_TOOBIG"
assert db.once("SELECT * FROM t") == []

# One tenant's memory is not another's, and comes back.
hoard = "CREATE TEMP TABLE hoard AS " + ENDLESS + "SELECT randomblob(100000) FROM q LIMIT 200"
first, second, other = (Stream(small, "shop", token) for token in ["ann", "ann", "bob"])
first.run(hoard)
assert refusal(second.once, hoard).code == "MEMORY_LIMIT"
other.once(hoard)
first.send(CLOSE)
second.once(hoard)

# This text would take 96 MB as JSON.
process = gateway()


def peak():
    return next(int(line.split()[1]) << 10 for line in open(f"/proc/{process.pid}/status") if line.startswith("VmHWM"))


Stream(process.port, "shop").once("SELECT hex(zeroblob(8000000)) IS NULL")
before = peak()
assert refusal(Stream(process.port, "shop").once, "SELECT CAST(zeroblob(16000000) AS TEXT)").code == "TOO_LARGE"
assert peak() - before < 64 << 20

link = http.client.HTTPConnection("127.0.0.1", port)
link.request("POST", "/db/shop/v2/pipeline", headers={"Content-Length": str(9 << 20)})
assert link.getresponse().status == 413
assert refusal(db.once, "SELECT ?", "x" * (20 << 20)).status == 413

# A script of almost the greatest length ends in its time. At a cost that grows with its square it would take minutes.
dump = "BEGIN; CREATE TABLE dump(a);" + "INSERT INTO dump VALUES (1);" * 250_000 + "COMMIT"
Stream(gateway("--request-time=2m").port, "shop").result({"type": "sequence", "sql": dump}, CLOSE)
assert db.once("SELECT count(*) FROM dump") == [(250_000,)]

# A request that is refused unread ends its stream too.
refused = Stream(small, "shop")
refused.send(execute("BEGIN"), execute("INSERT INTO t VALUES ('half')"))
assert refusal(refused.run, "SELECT ?", "x" * (3 << 20)).code == "MEMORY_LIMIT"
assert refusal(refused.run, "COMMIT").code == "STREAM_EXPIRED"

# An abandoned transaction gives up the lock.
idle = Stream(quick, "shop")
idle.send(execute("BEGIN EXCLUSIVE"), execute("INSERT INTO t VALUES ('abandoned')"))


def writes():
    try:
        return db.once("INSERT INTO t VALUES ('next') RETURNING a")
    except Refused as refused:
        assert refused.code == "SQLITE_BUSY"


assert wait_for(writes, 60)
assert refusal(idle.run, "COMMIT").code == "STREAM_EXPIRED"
assert db.once("SELECT * FROM t") == [("next",)]

# Streams that were left open make way, unless they have transactions.
port = gateway("--idle-transaction=10m").port
left = Stream(port, "shop", "ann")
left.run("SELECT 1")
for _ in range(256):
    Stream(port, "shop", "ann").run("BEGIN")
assert refusal(left.run, "SELECT 1").code == "STREAM_EXPIRED"
assert refusal(Stream(port, "shop", "ann").run, "SELECT 1").status == 429
assert Stream(port, "shop", "bob").once("SELECT 1") == [(1,)]

for tenant in range(1024 - 256 + 1):
    Stream(port, "shop", f"tenant{tenant % 8}").run("SELECT 1")

chain = ", ".join(f"c{it} AS (SELECT * FROM c{it + 1})" for it in range(5000))
refusal(db.once, f"WITH {chain} SELECT * FROM c0")
verdict(False, "each limit holds")
