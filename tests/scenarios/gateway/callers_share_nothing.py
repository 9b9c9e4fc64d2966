"""Two tenants use one gateway, whose own environment has an operator's token. Neither reaches the other's database, stream or
connection, nor a file or a setting of the process. That holds whether the server or both check the tokens. A gateway
refuses to be the only one.
"""

import os

from rig.gateway import CLOSE, Stream, execute, gateway, make_keys, refusal, token
from rig.programs import free_port, pf, serve
from rig.script import TMP, succeeded, verdict, wait_for

keys = make_keys()
os.environ["PAGEFOLD_TOKEN"] = token("*", "admin")
OUTSIDE = [
    "ATTACH 'bob/shop' AS other",
    "ATTACH 'file:bob/shop?vfs=pagefold' AS other",
    f"ATTACH '{TMP}' || '/made' AS other",
    f"VACUUM INTO '{TMP}/made'",
    "SELECT load_extension('nothing')",
    "SELECT fts3_tokenizer('simple')",
    "PRAGMA hard_heap_limit = 1",
    "EXPLAIN PRAGMA soft_heap_limit = 1",
    f"SELECT 1; PRAGMA temp_store_directory = '{TMP}'",
    "PRAGMA main.TEMP_STORE = FILE",
    "PRAGMA writable_schema = ON",
    "SELECT * FROM pragma_database_list",
]

for case, (at_server, at_gateway) in enumerate([(keys, keys), (keys, ())]):
    serve(*at_server, data=f"data{case}")
    port = gateway(*at_gateway, cwd=TMP).port
    ann, bob = (Stream(port, f"{name}%2Fshop", token(f"{name}/*")) for name in ["ann", "bob"])
    for tenant, secret in [(ann, "ann's"), (bob, "bob's")]:
        tenant.once("CREATE TABLE t(secret)")
        tenant.once("INSERT INTO t VALUES (?)", secret)
        assert tenant.once("SELECT * FROM t") == [(secret,)]

    for name in ["bob/shop", "bob/shop@version=2", "bob/missing", "ann/../bob/shop"]:
        for shown in [ann.token, None, bob.token[:-2], "x&url=pagefold://127.0.0.1:1"]:
            refused = refusal(Stream(port, name, shown).once, "SELECT * FROM t")
            assert refused.status in ([401, 403, 404] if ".." in name else [401, 403]), (name, refused)
    reader = Stream(port, "ann/shop", token("ann/*", "read"))
    assert refusal(reader.once, "DELETE FROM t").code == "SQLITE_READONLY"
    assert refusal(Stream(port, "ann/new", reader.token).once, "CREATE TABLE t(a)").status == 404
    assert refusal(ann.http, "DELETE").status == 403
    assert refusal(Stream(port, "ann/copy", ann.token).http, "PUT", "", {"from": "bob/shop"}).status == 403

    for sql in OUTSIDE:
        assert "the gateway allows no" in refusal(ann.once, sql).message, sql
        assert ann.send({"type": "sequence", "sql": sql}, CLOSE)[0]["type"] == "error", sql
    assert not os.path.exists(TMP + "/made")

    # A baton is good for one token and one database, and once.
    ann.run("BEGIN")
    for name, shown in [("bob/shop", bob.token), ("ann/shop", reader.token), ("ann/other", ann.token)]:
        assert refusal(Stream(port, name, shown, ann.baton).run, "SELECT * FROM t").code == "STREAM_EXPIRED"
    used = Stream(port, ann.name, ann.token, ann.baton)
    ann.run("DELETE FROM t")
    assert refusal(used.run, "COMMIT").code == "STREAM_EXPIRED"
    ann.send(CLOSE)

    # Nor does a token's next stream find anything of its last.
    for sql in [
        "CREATE TEMP TABLE t(secret)",
        "PRAGMA foreign_keys = OFF",
        "EXPLAIN PRAGMA foreign_keys = OFF",
        "SELECT 1; PRAGMA foreign_keys = OFF",
        "PRAGMA pagefold_note = 'mine'",
        "BEGIN",
        "UPDATE t SET secret = secret",
        "REPLACE INTO t(rowid, secret) SELECT rowid, secret FROM t",
    ]:
        ann.send(execute(sql), {"type": "store_sql", "sql_id": 1, "sql": "SELECT 1"}, CLOSE)
        state = "SELECT *, changes(), total_changes(), last_insert_rowid() FROM t, pragma_foreign_keys"
        assert ann.run(state) == [("ann's", 1, 0, 0, 0)], sql
        assert ann.send({"type": "get_autocommit"})[0]["response"]["is_autocommit"]
        assert refusal(ann.result, {"type": "execute", "stmt": {"sql_id": 1}}).code == "INVALID"
        assert ann.once("PRAGMA pagefold_note") == [("",)]

    for header, value in [("Origin", "https://example.com"), ("Sec-Fetch-Site", "cross-site"), ("Host", "example.com")]:
        assert refusal(ann.send, execute("DELETE FROM t"), **{header: value}).status == 403

    # A token that is revoked loses its rights, and its open transaction.
    bob.run("BEGIN")
    bob.run("DELETE FROM t")
    again = Stream(port, bob.name, bob.token)
    assert again.once("SELECT * FROM t") == [("bob's",)]
    succeeded(pf("token", "revoke", bob.token, *keys))

    def is_shut_out(stream=again):
        try:
            return refusal(stream.once, "SELECT * FROM t")
        except AssertionError:
            return False

    assert wait_for(is_shut_out, 60, 0.05)
    refusal(bob.run, "COMMIT")
    assert Stream(port, bob.name, token("bob/*")).once("SELECT * FROM t") == [("bob's",)]

for more in [(), keys]:
    assert "--tls-cert" in pf("gateway", "--listen", "0.0.0.0:0", *more).stderr

# Only a cluster can keep a fork's reader from its parent's past, so a gateway with keys serves none that asks for no tokens.
late = free_port()
os.environ["PAGEFOLD_URL"] = f"pagefold://127.0.0.1:{late}"
ann = Stream(gateway(*keys).port, "ann/shop", token("ann/*"))
serve(port=late, data="open")
for refused in [refusal(ann.once, "CREATE TABLE t(a)"), refusal(ann.http, "PUT")]:
    assert "give the servers the same --token-keys" in refused.message, refused
assert "ann" not in succeeded(pf("list"))
verdict(False, "callers share nothing")
