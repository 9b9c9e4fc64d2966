#!/usr/bin/python3
"""An admin can have a held database that is lost come back with other pages than it had.

The admin speaks the protocol by hand, uploads a copy of its packs in which a byte differs, and hands in its checkpoint with the copy's
names. The server adopts that, `recover` takes the database for present, and it can't be read. The true packs stay until the hold ends.

Cause: `Checkpoint::can_replace` (history/src/checkpoint/lineage.rs) compares the commits of layers, and not their pages, since
that would mean reading a whole history within one request."""
from lib import *
import io, struct

FENCE, RESERVE, UPLOAD, ADOPT, PUBLISH = 5, 7, 8, 9, 10


def num(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + num(n >> 7)


def blob(content):
    return num(len(content)) + content


def read_num(reader):
    byte = reader.read(1)[0]
    return byte if byte < 128 else byte & 127 | read_num(reader) << 7


def read_blob(reader):
    return reader.read(read_num(reader))


def with_names(checkpoint, renamed):
    """A checkpoint, of a database with a hold, whose layers have other names."""
    outer = io.BytesIO(checkpoint)
    outer.read(8), read_num(outer), read_blob(outer), read_num(outer), read_num(outer)
    start, inner = checkpoint[:outer.tell()], io.BytesIO(read_blob(outer))
    kind, fields = inner.read(1), read_blob(inner)
    for old, new in renamed.items():
        fields = fields.replace(old, new)
    return start + blob(kind + blob(fields) + inner.read()) + outer.read()


def step(number, fields):
    """A reader of the answer's fields, or None if the step of a recovery is refused."""
    request = num(3) + num(8) + num(number) + fields
    wire.write(struct.pack('<II', len(request), 1) + request), wire.flush()
    id = None
    while id != 1:
        length, id = struct.unpack('<II', wire.read(8))
        answer = io.BytesIO(wire.read(length))
    return None if read_num(answer) else io.BytesIO(answer.read()[3:])


old = server('data')
add_rows('shop', 5, size=100000)
must('hold', 'shop', '--until', '2099-01-01T00:00:00Z')
must('gc', 'shop')
lost = json.loads(must('info', 'shop', '--json'))['id']
stop(old)
shutil.rmtree(TMP + '/data/commits')
checkpoint = open(max(glob.glob('%s/data/packs/checkpoints/%s/*' % (TMP, lost))), 'rb').read()

wire = socket.create_connection(('127.0.0.1', server('data').port), timeout=60).makefile('rwb')
wire.write(b'pagefold\2' + struct.pack('<II', 10, 0) + b'\1\0\0\0hello\4'), wire.flush(), wire.read(9)
step(FENCE, num(int(lost, 16))) or give_up('the fence was refused')
new = read_num(step(RESERVE, blob(b'shop') + num(1) + num(int(lost, 16))))
renamed = {}
for path in packs(TMP + '/data/packs'):
    layer, file = path.split('/')[-2:]
    epoch, serial = map(int, layer.split('-'))
    content = bytearray(open(path, 'rb').read())
    content[len(content) // 2] ^= len(content) > 100000
    step(UPLOAD, blob(b'%016x/0-%d/%s' % (new, serial, file.encode())) + b'\0\1' + blob(content)) or give_up('an upload was refused')
    renamed[num(int(lost, 16)) + num(epoch) + num(serial)] = num(new) + num(0) + num(serial)
if step(ADOPT, num(new) + blob(with_names(checkpoint, renamed)) + b'\1' + num(new)):
    step(PUBLISH, num(new)) or give_up('it was not named')
done = show('recover', '--yes')
rows = ask('shop', 'SELECT count(hex(filling)) FROM t')
verdict(rows != 5, 'the held database had 5 rows, and gives %s after a `recover` that exits with %d' % (rows, done.returncode))
