#!/usr/bin/python3
"""`retire-cell --cancel` does not stop a retirement that is copying. Both succeed, and neither tells the truth.

Promises: docs/deploy.md, `--cancel` "deletes the copies", and `drop --forever` deletes a database's packs. The cancel deletes
what has been copied so far. The rest is copied after that, and no erasure ever reaches it. And the retirement, which ends
last, says "Cell 0 has all that cell 1 had", though the first packs are gone. The mark is copied last, so servers would accept
that cell.

Cause: `take_step` (server/src/admin/retirement.rs) looks for the object `closed` only before `copy`.

Control: the cancel comes after the retirement has ended.
"""

import http.server
import os
import threading
import time
import urllib.parse

from rig.by_url import must, serve, spawn, write
from rig.etcd import etcd
from rig.script import CONTROL, give_up, verdict

objects = {}


class Store(http.server.BaseHTTPRequestHandler):
    """A small S3, whose latency is what `delay` says."""

    protocol_version, wbufsize = "HTTP/1.1", -1

    def log_message(self, *_):
        pass

    def reply(self, code, body=b"", **headers):
        self.send_response(code)
        for name, value in dict(headers, ETag='"1"', Last_Modified=self.date_time_string(), Content_Length=len(body)).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def key(self):
        return urllib.parse.unquote(self.path.split("?")[0]).strip("/")

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(delay(self.key()))
        objects[self.key()] = body
        self.reply(200)

    def do_DELETE(self):
        objects.pop(self.key(), None)
        self.reply(204)

    def do_GET(self):
        key, query = self.key(), dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if "list-type" in query:
            found = sorted(it for it in list(objects.items()) if it[0].startswith(f"{key}/{query.get('prefix', '')}"))
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            entries = "".join(entry.format(name[len(key) + 1 :], len(body)) for name, body in found)
            return self.reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
        body = objects.get(key)
        if body is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if not self.headers["Range"]:
            return self.reply(200, body)
        first, last = map(int, self.headers["Range"][6:].split("-"))
        return self.reply(206, body[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(body)}")


def serve_cells(count):
    for name in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("AWS_")]:
        del os.environ[name]
    http.server.ThreadingHTTPServer.request_queue_size = 256
    store = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
    store.handle_error = lambda *_: None
    threading.Thread(target=store.serve_forever, daemon=True).start()
    query = f"endpoint=http://127.0.0.1:{store.server_port}&access_key_id=a&secret_access_key=b&region=c"
    groups = [word for it in range(count) for word in ("--etcd", etcd(f"etcd{it}").url)]
    return serve("server", "127.0.0.1:0", *groups, "--packs", "\n".join(f"s3://cell{it}?{query}" for it in range(count))).url


is_copying = threading.Event()


def delay(key):
    if not key.startswith("cell0/0001"):
        return 0
    is_copying.set()
    return 4


url = serve_cells(2)
for number in range(100):
    write(url, f"shop{number}", "CREATE TABLE t(v)", "INSERT INTO t VALUES ('ann')")
    must(url, "gc", f"shop{number}")
dropped = [line.split()[0] for line in must(url, "list").splitlines() if line.split()[-1] == "1"][:32]
if len(dropped) < 32:
    give_up("too few names lead to cell 1")
for name in dropped:
    must(url, "drop", name)
retirement = spawn(url, "cluster", "retire-cell", 1, "--into", 0)
if not is_copying.wait(90):
    give_up(retirement.said())
if CONTROL:
    retirement.wait()
must(url, "cluster", "retire-cell", 1, "--cancel")
print("The retirement ends with", retirement.wait(), retirement.said())
for name in dropped:
    must(url, "drop", name, "--forever", "--yes")
left = [it for it in list(objects) if it.startswith("cell0/0001")]
verdict(bool(left), f"after the cancel and {len(dropped)} drops for good, cell 0 has {len(left)} of their packs")
