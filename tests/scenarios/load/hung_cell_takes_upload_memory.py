#!/usr/bin/python3
"""While ONE cell's pack store hangs, large commits to it take all of a tenant's memory, and those to a healthy cell are busy.

Two cells and a server for both. The second cell's S3 is paused, and 30 of its databases each try to commit 14 MB. A database of the first cell then commits 2 MB.
Breaks "a cell that is down takes only its own databases with it" (docs/deploy.md).

Cause: an upload keeps its charges while a pack is put (server/src/owner/stage.rs), and the memory is the tenant's for all cells.
With a second argument, `control`, nothing is paused.
"""
import os, signal, sqlite3, subprocess, sys, time
from rig.etcd import etcd_at as etcd
from rig.processes import children
from rig.programs import pf, serve_at as serve
from rig.script import TMP, in_thread, need, verdict
from rig.stores import connect, why
import json

S3 = r'''
import http.server, sys, urllib.parse
objects = {}
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = 'HTTP/1.1', -1
    def log_message(self, *_): pass
    def reply(self, code, body=b'', **headers):
        self.send_response(code)
        for name, value in dict(headers, ETag='"1"', Last_Modified=self.date_time_string(), Content_Length=len(body)).items():
            self.send_header(name.replace('_', '-'), value)
        self.end_headers()
        self.wfile.write(body)
    def key(self): return urllib.parse.unquote(self.path.split('?')[0])[len('/bucket/'):]
    def body(self): return self.rfile.read(int(self.headers['Content-Length']))
    def do_PUT(self): objects[self.key()] = self.body(); self.reply(200)
    def do_POST(self):
        keys = [it.split('</Key>')[0] for it in self.body().decode().split('<Key>')[1:]]
        for key in keys: objects.pop(key, None)
        self.reply(200, ('<DeleteResult>%s</DeleteResult>' % ''.join('<Deleted><Key>%s</Key></Deleted>' % it for it in keys)).encode())
    def do_GET(self):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if 'list-type' in query:
            keys = sorted(it for it in list(objects) if it.startswith(query.get('prefix', '')))
            items = ['<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>' % it for it in {it.split('/')[0] for it in keys}] if 'delimiter' in query else [
                '<Contents><Key>%s</Key><Size>%d</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>' % (it, len(objects.get(it, ''))) for it in keys]
            return self.reply(200, ('<ListBucketResult>%s</ListBucketResult>' % ''.join(items)).encode())
        body = objects.get(self.key())
        if body is None: return self.reply(404, b'<Error><Code>NoSuchKey</Code></Error>')
        if not self.headers['Range']: return self.reply(200, body)
        first, last = map(int, self.headers['Range'][6:].split('-'))
        self.reply(206, body[first:last + 1], Content_Range='bytes %d-%d/%d' % (first, last, len(body)))
http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer(('127.0.0.1', 7950), Handler).serve_forever()
'''
for name in [it for it in os.environ if it.lower().endswith('_proxy')]:
    del os.environ[name]
s3 = subprocess.Popen([sys.executable, '-c', S3], stderr=subprocess.DEVNULL)
children.append(s3)
groups = [word for port in (7951, 7953) for word in ('--etcd', etcd(port)[1])]
cells = TMP + '/cell0\ns3://bucket?endpoint=http://127.0.0.1:7950&access_key_id=a&secret_access_key=b&region=c'
open(TMP + '/keys', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
token = lambda scope, access: pf('token', '--key', TMP + '/key', '--database', scope, '--access', access, '--expires', '1h').stdout.strip()
serve(7955, *groups, '--token-keys', TMP + '/keys', env=dict(os.environ, PAGEFOLD_PACKS=cells, PAGEFOLD_TOKEN=token('*', 'admin')))
os.environ['PAGEFOLD_TOKEN'] = token('acme/*', 'write')

by_cell = [[], []]
for number in range(80):
    db = connect('acme/%d' % number, timeout=5)
    db.execute('CREATE TABLE t(x)')
    by_cell[int(json.loads(pf('info', 'acme/%d' % number, '--json').stdout)['id'][:4], 16)].append(db)
need(by_cell[0] and len(by_cell[1]) >= 30, 'the databases are not spread')
if sys.argv[2:] != ['control']:
    s3.send_signal(signal.SIGSTOP)


def write(db, size):
    try:
        db.execute('REPLACE INTO t(rowid, x) VALUES (1, randomblob(%d))' % size)
    except sqlite3.Error:
        return why(db)


def insist(db):
    while write(db, 14000000):
        time.sleep(1)


for db in by_cell[1][:30]:
    in_thread(insist, db)
time.sleep(15)
began, outcomes = time.time(), []
while time.time() < began + 45:
    outcomes.append(write(by_cell[0][0], 2000000))
    time.sleep(1)
errors = [it for it in outcomes if it]
verdict(errors, '%d of %d commits in the healthy cell failed. %s' % (len(errors), len(outcomes), set(errors) or ''))
