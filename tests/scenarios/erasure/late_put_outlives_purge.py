"""A pack that the store completes after its server has died, and after a purge, brings an erased row's bytes back until the next.
Promise: erasure.md ("each byte that no kept version has"). Cause: S3 can't fence a put. Control: the put ends before the purge.
"""

import http.server
import os
import threading
import time
import urllib.parse

from rig.by_url import must, pf, serve, spawn, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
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


is_putting, may_end, SECRET = threading.Event(), threading.Event(), os.urandom(20_000)


def delay(key):
    if not is_armed:
        return 0.3
    if "/1-" in key and key.endswith(".pack"):
        is_putting.set()
        may_end.wait()
    return 0


is_armed = False
stores = serve_cells(1)
server = serve("server", "127.0.0.1:0", *stores)
url = server.url
# Clean moves and restarts in the middle of puts leave nothing in doubt.
other = serve("other", "127.0.0.1:0", *stores)
for step in range(6):
    write(url, "busy", "CREATE TABLE IF NOT EXISTS t(v)", "INSERT INTO t VALUES (randomblob(300000))")
    must(url, "move", "busy", other.address)
    folding = spawn(url, "gc", "busy")
    time.sleep(0.1 + 0.1 * step)
    if step % 2:
        must(url, "move", "busy", server.address)
    else:
        stop(other)
        other = serve("other", other.address, *stores)
    folding.wait()
    purge = pf(url, "gc", "busy", "--purge")
    purge.returncode == 0 or verdict(True, f"a purge after a clean step has failed: {purge.stderr}")
stop(other)
must(url, "gc", "busy", "--purge", "--forget-stopped-servers")
must(url, "drop", "busy", "--forever", "--yes")
is_armed = True
write(url, "shop", "CREATE TABLE t(v)", f"INSERT INTO t VALUES (x'{SECRET.hex()}')")
folding = spawn(url, "gc", "shop")
is_putting.wait(60) or give_up(folding.said())
kill_tree(folding), kill_tree(server)
if CONTROL:
    may_end.set()
serve("server", server.address, *stores)
write(url, "shop", "DELETE FROM t", "VACUUM")
must(url, "retention", "shop", "1s")
time.sleep(2)
purge = pf(url, "gc", "shop", "--purge")
is_refused = purge.returncode != 0 and "may still carry it out; purge again in" in purge.stderr
purge.returncode == 0 or is_refused or give_up(purge.stderr)
# It must have done all the rest.
early = [name for name, body in list(objects.items()) if SECRET[10_000:10_032] in body]
may_end.set()
time.sleep(1)
left = [name for name, body in list(objects.items()) if SECRET[10_000:10_032] in body]
verdict(early or (left and not is_refused), f"after a purge that said {purge.stderr!r}, the row is in {early}, then in {left}")
