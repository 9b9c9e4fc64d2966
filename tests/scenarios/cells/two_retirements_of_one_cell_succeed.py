#!/usr/bin/python3
"""Two retirements of one cell into different successors both succeed, if they begin within a put of each other.

Promise: docs/deploy.md, "Whatever is still written or deleted in cell 2 … reaches cell 1 too", and `--cancel` deletes the
copies. Only one successor gets later changes. The other keeps its copies through `--cancel` and `drop --forever`.

Cause: `take_step` (server/src/admin/retirement.rs) checks for other retirements and then puts `closed`, with no lock, and the
step `Copy` does not check which cell that names.

Control: the second begins after the first, and is refused.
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


def make_in_group(url, group):
    for number in range(99):
        write(url, f"shop{number}", "CREATE TABLE t(v)")
        if must(url, "list").split()[-1] == str(group):
            return f"shop{number}"
        must(url, "drop", f"shop{number}", "--forever", "--yes")
    return give_up("no name leads to that group")


def delay(key):
    return 0.5 if key.endswith("/closed") else 0


url = serve_cells(3)
name = make_in_group(url, 2)
must(url, "gc", name)
must(url, "drop", name)
commands = []
for into in 0, 1:
    commands.append(spawn(url, "cluster", "retire-cell", 2, "--into", into))
    if CONTROL:
        commands[-1].wait()
statuses = [it.wait() for it in commands]
must(url, "cluster", "retire-cell", 2, "--cancel")
must(url, "drop", name, "--forever", "--yes")
left = [it for it in list(objects) if it.endswith(".pack")]
verdict(bool(left), f"they end with {statuses}, and after a cancel and a drop for good these packs are left: {left}")
