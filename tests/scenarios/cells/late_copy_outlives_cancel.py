#!/usr/bin/python3
"""A copy that the successor's store completes long after its server has died outlives `retire-cell --cancel`.

Promise: docs/deploy.md, `--cancel` "deletes the copies", and `drop --forever` deletes a database's packs.

Cause: S3 can't fence a put. A cancel waits 22 s for those of a dead server (server/src/admin/retirement/turn.rs).

A purge once succeeded while that copy was still on its way.

Control: the put ends before the cancel.
"""

import http.server
import os
import threading
import time
import urllib.parse

from rig.by_url import must, pf, serve, spawn, write
from rig.etcd import etcd
from rig.processes import kill_tree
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
    return *groups, "--packs", "\n".join(f"s3://cell{it}?{query}" for it in range(count))


is_copying, may_end = threading.Event(), threading.Event()


def delay(key):
    if key.startswith("cell0/0001"):
        is_copying.set()
        may_end.wait()
    return 0


stores = serve_cells(2)
server = serve("server", "127.0.0.1:0", *stores)
url = server.url
for number in range(20):
    write(url, f"shop{number}", "CREATE TABLE t(v)")
name = next(line.split()[0] for line in must(url, "list").splitlines() if line.split()[-1] == "1")
must(url, "gc", name)
must(url, "drop", name)
retirement = spawn(url, "cluster", "retire-cell", 1, "--into", 0)
if not is_copying.wait(90):
    give_up(retirement.said())
kill_tree(retirement), kill_tree(server)
if CONTROL:
    may_end.set()
serve("server", server.address, *stores)
must(url, "cluster", "retire-cell", 1, "--cancel")
must(url, "undrop", name)
purge = pf(url, "gc", name, "--purge")
if not CONTROL and "may still carry it out; purge again in" not in purge.stderr:
    verdict(True, f"with a copy of its pack on the way, the purge said: {purge.stdout + purge.stderr}")
other = next(line.split()[0] for line in must(url, "list").splitlines() if line.split()[-1] == "1" and line.split()[0] != name)
must(url, "gc", other, "--purge")
must(url, "drop", name)
may_end.set()
time.sleep(1)
must(url, "drop", name, "--forever", "--yes")
left = [it for it in list(objects) if it.startswith("cell0/0001")]
verdict(bool(left), f"after the cancel and a drop for good, cell 0 has {len(left)} of its packs")
