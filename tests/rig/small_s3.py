"""A pack store that can be paused, since it is a process. Its objects are in memory.

Usage: small_s3.py [HOST:]PORT [SECONDS_FOR_A_READ [SECONDS_FOR_ANY_ANSWER]]
"""

import http.server
import sys
import time
import urllib.parse

objects = {}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1

    def log_message(self, *_):
        pass

    def reply(self, code, body=b"", **headers):
        time.sleep(float(sys.argv[3]) if len(sys.argv) > 3 else 0)
        self.send_response(code)
        for name, value in dict(headers, ETag='"1"', Last_Modified=self.date_time_string(), Content_Length=len(body)).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def key(self):
        return urllib.parse.unquote(self.path.split("?")[0])[len("/bucket/") :]

    def body(self):
        return self.rfile.read(int(self.headers["Content-Length"]))

    def do_PUT(self):
        objects[self.key()] = self.body()
        self.reply(200)

    def do_DELETE(self):
        objects.pop(self.key(), None)
        self.reply(204)

    def do_POST(self):
        keys = [it.split("</Key>")[0] for it in self.body().decode().split("<Key>")[1:]]
        for key in keys:
            objects.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.reply(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def do_GET(self):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if "list-type" in query:
            return self.reply(200, f"<ListBucketResult>{''.join(listing(query))}</ListBucketResult>".encode())
        body = objects.get(self.key())
        if body is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if not self.headers["Range"]:
            return self.reply(200, body)
        time.sleep(float(sys.argv[2]) if len(sys.argv) > 2 else 0)
        first, last = map(int, self.headers["Range"][len("bytes=") :].split("-"))
        self.reply(206, body[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(body)}")


def listing(query):
    keys = sorted(key for key in list(objects) if key.startswith(query.get("prefix", "")))
    if "delimiter" in query:
        return [f"<CommonPrefixes><Prefix>{top}/</Prefix></CommonPrefixes>" for top in {key.split("/")[0] for key in keys}]
    date = "<LastModified>2026-01-01T00:00:00Z</LastModified>"
    return [f"<Contents><Key>{key}</Key><Size>{len(objects.get(key, ''))}</Size>{date}</Contents>" for key in keys]


http.server.ThreadingHTTPServer.request_queue_size = 256
host, _, port = sys.argv[1].rpartition(":")
http.server.ThreadingHTTPServer((host or "127.0.0.1", int(port)), Handler).serve_forever()
