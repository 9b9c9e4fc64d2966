"""A sign-up creates, forks and drops databases with its token, and reads their past. The protocol's lesser requests work, and
what the gateway leaves out is refused in words.
"""

import json
import urllib.parse

from rig.gateway import CLOSE, Stream, encode, execute, gateway, make_keys, refusal, rows, token
from rig.programs import pf, serve
from rig.script import succeeded, verdict

keys = make_keys()
serve(*keys)
process, admin = gateway(*keys), token("acme/*", "admin")


def db(name):
    return Stream(process.port, "acme/" + name, admin)


assert refusal(db("template").once, "SELECT 1").status == 404
db("template").http("PUT")
db("template").once("CREATE TABLE t(a)")
db("template").once("INSERT INTO t VALUES ('first')")
[(time,)], [(version,)] = (db("template").once("PRAGMA pagefold_" + it) for it in ["time", "version"])
db("template").once("UPDATE t SET a = 'second'")
for past in [f"template@version={version}", f"template@at={time}"]:
    assert db(past).once("SELECT * FROM t") == [("first",)]
    assert refusal(db(past).once, "DELETE FROM t").code == "SQLITE_READONLY"
query = "v2/pipeline?" + urllib.parse.urlencode({"at": time})
assert b"first" in db("template").http("POST", query, {"requests": [execute("SELECT * FROM t"), CLOSE]})
assert refusal(db("template@version=99").once, "SELECT 1").status == 404

db("ann").http("PUT", "", {"from": "acme/template"})
db("trial").http("PUT", "", {"fork": f"acme/template@version={version}"})
assert [db(it).once("SELECT * FROM t") for it in ["ann", "trial"]] == [[("second",)], [("first",)]]
for origin in [None, {"from": "acme/template"}, {"fork": "acme/template"}]:
    assert refusal(db("ann").http, "PUT", "", origin).status == 409
assert refusal(db("bob").http, "PUT", "", {"from": "acme/missing"}).status == 404
db("ann").http("DELETE")
assert refusal(db("ann").once, "SELECT * FROM t").status == 404
assert refusal(db("ann").http, "DELETE").status == 404
db("ann").once("CREATE TABLE t AS SELECT 'new'")
assert db("ann").once("SELECT * FROM t") == [("new",)]

# A spare connection to a database that was dropped behind the gateway's back does not hide the name's new one.
for words in [("drop", "acme/ann"), ("fork", "acme/trial", "acme/ann")]:
    succeeded(pf(*words, PAGEFOLD_TOKEN=admin))
assert db("ann").once("SELECT * FROM t") == [("first",)]

# This is where a client goes whose URL for acme/eu/ann lacks its last slash.
db("eu/ann").http("PUT")
assert "slash" in refusal(db("eu").once, "CREATE TABLE t(a)").message

# A spare connection shows neither an old schema nor an old version.
shop, other = db("template"), Stream(process.port, "acme/template", token("acme/*"))
shop.once("SELECT * FROM t")
other.once("ALTER TABLE t ADD b INT")
assert shop.result(execute("SELECT * FROM t"), CLOSE)["cols"][1] == {"name": "b", "decltype": "INT"}
other.once("UPDATE t SET b = 1")
assert shop.once("PRAGMA pagefold_version") == [(str(int(version) + 3),)]

described = shop.result({"type": "describe", "sql": "SELECT a FROM t WHERE b IN (?, :name)"})
assert described["params"] == [{"name": None}, {"name": ":name"}] and described["is_readonly"]
named = {"sql": "SELECT ?, :x, $y", "args": [encode(1)], "named_args": [{"name": it, "value": encode(it)} for it in ["x", "$y"]]}
assert rows(shop.result({"type": "execute", "stmt": named})) == [(1, "x", "$y")]
for wrong in [("SELECT ?",), ("SELECT 1", 1), ("SELECT 1; SELECT 2",), ("",), ("DELETE FROM t\0 WHERE 0",)]:
    assert refusal(shop.run, *wrong).code == "INVALID", wrong
values = [-(2**63), 2**63 - 1, 0.1, 1.0, "", "a\0\udcff\u2028é", b"", b"\0\xff", None]
back = shop.run("SELECT " + ", ".join("?" * len(values)), *values)[0]
assert [(type(it), it) for it in back] == [(type(it), it) for it in values]
assert shop.run("SELECT hex(?), 9e999", "\udcff") == [("FF", float("inf"))]
cursor = shop.http("POST", "v3/cursor", {"batch": {"steps": [{"stmt": {"sql": it}} for it in ["VALUES (1), (2)", "no"]]}})
assert [json.loads(it).get("type") for it in cursor.splitlines()] == [None, "step_begin", "row", "row", "step_end", "step_error"]

shop.http("GET", "v3")
assert "WebSockets" in refusal(shop.http, "GET", Upgrade="websocket", Connection="upgrade").message
for method, path in [("GET", "v3-protobuf"), ("GET", "info"), ("POST", "wal_log.ReplicationLog/Hello")]:
    assert "embedded replicas" in refusal(shop.http, method, path).message
process.terminate()
assert process.wait(60) == 0
verdict(False, "all of it works")
