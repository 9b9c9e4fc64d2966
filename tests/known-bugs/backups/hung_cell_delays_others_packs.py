#!/usr/bin/python3
"""Five servers with databases of a cell whose pack store hangs have crashed. The survivor's patrol waits 30 s for each of their leases in turn,
and searches no other group meanwhile. So the commits of a sixth, in a healthy cell, reach no pack for minutes.

With CONTROL=1 the pack store is well. It needs etcd."""
from lib import *

S3 = '''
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
http.server.ThreadingHTTPServer(('127.0.0.1', int(sys.argv[1])), Handler).serve_forever()
'''
import signal
for k in [k for k in os.environ if k.lower().endswith('_proxy')]: del os.environ[k]
port=free_port(); s3=subprocess.Popen([sys.executable,'-c',S3,str(port)],stderr=subprocess.DEVNULL); children.append(s3)
os.environ['PAGEFOLD_PACKS']=TMP+'/packs\ns3://bucket?endpoint=http://127.0.0.1:%d&access_key_id=a&secret_access_key=b&region=c'%port
A=['--cache','32MiB']+[x for i in range(2) for x in('--etcd',etcd('e%d'%i).url)]
a=server('a',*A); N=[[],[]]
for n in range(200):
    nm='shop%d'%n; add_rows(nm,1); i=json.loads(must('info',nm,'--json')); N[i['group']].append((nm,i['id'])); must('gc',nm)
    if min(map(len,N))>=8: break
def st(i): return sorted(glob.glob(TMP+'/packs/*/%s/*.pack'%i)+glob.glob(TMP+'/packs/%s/*/*.pack'%i))
def victim(f,names):
    v=server(f,*A); use(a); time.sleep(.3)
    for nm,_ in names: must('move',nm,'127.0.0.1:%d'%v.port)
    subprocess.run([sys.executable,'-c','''import sqlite3
db = sqlite3.connect(':memory:'); db.enable_load_extension(True); db.load_extension(%r)
for n in %r:
  db = sqlite3.connect('file:%%s?vfs=pagefold'%%n, uri=True, isolation_level=None)
  for _ in range(9): db.execute('INSERT INTO t DEFAULT VALUES')
  db.close()'''%(BIN+'/libpagefold',[n for n,_ in names])],check=True)
    return v
V=[victim('v%d'%k,[N[1][k]]) for k in range(5)]
for v in V: stop(v)
if not os.environ.get('CONTROL'): s3.send_signal(signal.SIGSTOP)
time.sleep(25); d=N[0][0]; stop(victim('w',[d])); b=st(d[1]); T=time.monotonic()
while st(d[1])==b and time.monotonic()-T<165: time.sleep(.5)
t=time.monotonic()-T
verdict(t>80,'the healthy cell\'s commits were %s after %d s'%('not packed' if st(d[1])==b else 'packed',t))
