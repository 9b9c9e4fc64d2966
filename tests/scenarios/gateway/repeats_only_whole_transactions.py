"""A batch that loses is run again, as if for the first time. A transaction of several requests is told that it lost. One whose
commit gets no answer is not run again, and is told that its outcome is unknown, in whichever way it was sent.
"""

import contextlib
import os
import socket
from concurrent.futures import ThreadPoolExecutor

from rig.by_url import elsewhere, write
from rig.gateway import CLOSE, Refused, Stream, execute, gateway, refusal, rows, statement, transaction
from rig.programs import free_address, free_port, port_of, serve
from rig.script import in_thread, verdict, wait_for

serve("--turn-lease", "0")
port = gateway().port
db = Stream(port, "shop")
db.once("CREATE TABLE counter AS SELECT 0 AS n")
db.once("CREATE TABLE log(n)")


def count(_):
    results = Stream(port, "shop").batch(
        statement("SELECT n, changes(), total_changes(), last_insert_rowid(), 'a' LIKE 'A' FROM counter"),
        statement("PRAGMA case_sensitive_like = ON"),
        statement("INSERT INTO log SELECT n FROM counter"),
        statement("UPDATE counter SET n = n + 1"),
        statement("WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q LIMIT 5000) SELECT count(*) FROM q"),
        statement("PRAGMA pagefold_error"),
    )
    return rows(results[0])[0], rows(results[-1])[0][0]


seen, reasons = zip(*ThreadPoolExecutor(8).map(count, range(80)), strict=True)
assert sorted(seen) == [(n, 0, 0, 0, 1) for n in range(80)], seen
assert db.once("SELECT n FROM log") == [(n,) for n in range(80)]
assert any(reasons), "no batch has lost"

# The rest of a transaction is no whole one, though it is a batch.
loser = Stream(port, "shop")
loser.send(execute("BEGIN"), execute("SELECT n FROM counter"))
db.once("UPDATE counter SET n = -1")
rest = loser.result(transaction(begin="UPDATE counter SET n = 81"), CLOSE)
assert [it["code"] for it in rest["step_errors"] if it] == ["SQLITE_BUSY"], rest
assert db.once("SELECT n FROM counter") == [(-1,)]

MARK = "unheard-commit"


def deafened(case):
    """A gateway that hears nothing more from its server once the mark has gone there."""
    listener, is_deaf = socket.create_server(("127.0.0.1", free_port())), []
    real = free_address()
    serve("--advertise", f"127.0.0.1:{listener.getsockname()[1]}", port=port_of(real), data=f"data{case}")

    def forward(source, sink, is_answer):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if MARK.encode() in chunk and not is_answer:
                    is_deaf.append(True)
                if not (is_answer and is_deaf):
                    sink.sendall(chunk)

    def accept():
        while client := listener.accept()[0]:
            server = socket.create_connection(("127.0.0.1", port_of(real)))
            in_thread(forward, client, server, False)
            in_thread(forward, server, client, True)

    in_thread(accept)
    url = f"pagefold://127.0.0.1:{listener.getsockname()[1]}"
    return url, gateway(env=dict(os.environ, PAGEFOLD_URL=url, PAGEFOLD_TIMEOUT="1")).port, is_deaf


INSERT = f"INSERT INTO t VALUES ('{MARK[:7]}' || '{MARK[7:]}')"


def as_python_script(db):
    """That client would raise an error of the last request in place of the script's."""
    script, last = db.send({"type": "sequence", "sql": INSERT}, {"type": "get_autocommit"})
    if script["type"] == "error":
        raise Refused(last.get("error") or script["error"])


WAYS = [
    as_python_script,
    lambda db: db.batch(statement(INSERT)),
    lambda db: db.once(INSERT),
    lambda db: db.once(INSERT + " RETURNING rowid"),
    lambda db: db.result({"type": "sequence", "sql": f"BEGIN; {INSERT}; COMMIT"}, CLOSE),
    lambda db: [db.run(sql) for sql in ["BEGIN", INSERT, "COMMIT"]],
]


def try_way(way, scene):
    url, port, is_deaf = scene
    write(url, "shop", "CREATE TABLE t(a)")
    # On a slow machine so short a timeout can run out before the commit is sent.
    while not is_deaf:
        refused = refusal(way, Stream(port, "shop"))
    assert refused.code == "SQLITE_IOERR_FSYNC" and "unknown" in refused.message, refused
    is_deaf.clear()
    assert wait_for(lambda: elsewhere(url, "shop", "SELECT count(*) FROM t") == [[1]], 60)


list(ThreadPoolExecutor(len(WAYS)).map(try_way, WAYS, [deafened(case) for case in range(len(WAYS))]))
verdict(False, "only whole transactions that lost are repeated")
