#!/usr/bin/python3
"""A database that is dropped while a retired cell's successor refuses puts can be neither backed up nor recovered afterwards.

Promise: docs/deploy.md, "Whatever is still written or deleted in cell 2 … reaches cell 1 too". The successor is well again
before the servers restart. From then on each `backup` fails for that database, and after a loss of etcd `recover` does not
bring it back.

Cause: the signpost to its checkpoints is put in the old cell, and passing that on fails. `host_for`
(history/src/checkpoint/folder.rs) ignores the error, since a closed cell counts as full. Later tries find the signpost in the
listing of both cells, and do not put it again.

Control: the successor takes every put.
"""

import http.server
import os
import threading
import time
import urllib.parse

from rig.by_url import must, say, serve, write
from rig.etcd import etcd
from rig.processes import kill_tree, stop
from rig.script import CONTROL, TMP, give_up, verdict

objects, is_refusing = {}, threading.Event()


class Store(http.server.BaseHTTPRequestHandler):
    """A small S3, in which cell 0 can refuse puts."""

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
        if is_refusing.is_set() and self.key().startswith("cell0/"):
            return self.reply(503)
        objects[self.key()] = body
        return self.reply(200)

    def do_DELETE(self):
        objects.pop(self.key(), None)
        self.reply(204)

    def do_GET(self):
        key, query = self.key(), dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if "list-type" in query:
            found = sorted(it for it in list(objects.items()) if it[0].startswith(f"{key}/{query.get('prefix', '')}"))
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            entries = "".join(entry.format(name[len(key) + 1 :], len(body)) for name, body in found)
            if "delimiter" in query:
                folders = {name.split("/")[1] for name, _ in found}
                entries = "".join(f"<CommonPrefixes><Prefix>{it}/</Prefix></CommonPrefixes>" for it in folders)
            return self.reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
        body = objects.get(key)
        if body is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if not self.headers["Range"]:
            return self.reply(200, body)
        first, last = map(int, self.headers["Range"][6:].split("-"))
        return self.reply(206, body[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(body)}")


for variable in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("AWS_")]:
    del os.environ[variable]
http.server.ThreadingHTTPServer.request_queue_size = 256
store = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
QUERY = f"endpoint=http://127.0.0.1:{store.server_port}&access_key_id=a&secret_access_key=b&region=c"
groups = [etcd("etcd0"), etcd("etcd1")]


def stores(*cells):
    return "--etcd", groups[0].url, "--etcd", groups[1].url, "--packs", "\n".join(f"s3://cell{it}?{QUERY}" for it in cells)


def make_in_group(url, group):
    for number in range(99):
        write(url, f"shop{number}", "CREATE TABLE t(v)")
        if must(url, "list").split()[-1] == str(group):
            return f"shop{number}"
        must(url, "drop", f"shop{number}", "--forever", "--yes")
    return give_up("no name leads to that group")


server = serve("server", "127.0.0.1:0", *stores(0, 1))
url = server.url
name = make_in_group(url, 1)
write(url, name, "INSERT INTO t VALUES ('ann')")
must(url, "gc", name)
must(url, "cluster", "retire-cell", 1, "--into", 0)
if not CONTROL:
    is_refusing.set()
say(url, "drop", name)
is_refusing.clear()
time.sleep(40)
stop(server)
server = serve("server", server.address, *stores(0, 0))
backup = say(url, "backup", "--to", TMP + "/backup").returncode

kill_tree(server)
for number, group in enumerate(groups):
    kill_tree(group), etcd(f"new{number}", group)
serve("server", server.address, *stores(0, 0))
recovery = say(url, "recover", "--yes").returncode
undrop = say(url, "undrop", name).returncode
verdict(any([backup, recovery, undrop]), f"backup ends with {backup}, recover with {recovery}, and undrop with {undrop}")
