#!/usr/bin/python3
"""A write that a server puts off because its tenant has no memory left waits for PAGEFOLD_TIMEOUT, however short its busy_timeout is.

One connection has the exclusive lock, and so many large commits wait for it that they have all the memory that waiters may have. A writer
with a busy_timeout of 0.1 s then commits. The control does so before those commits come, and is busy at once.

Cause: the server tells it to try again (`Refusal::Later`, server/src/budget.rs), and the client repeats such a request as it does in an
outage, without a look at the busy handler (client/src/net).
"""
from lib import *

server = serve(*keys())
os.environ['PAGEFOLD_TIMEOUT'] = '8'
ours = token('ours/*', 'write')
holder = connect('ours/shop', ours)
holder.execute('CREATE TABLE t(a)')
writers = [connect('ours/shop', ours, timeout=0.1) for _ in range(2)]
for writer in writers:
    writer.execute('BEGIN'), writer.execute('INSERT INTO t VALUES (randomblob(100000))')
    time.sleep(1.5)
line = Raw(server.port, ours, 'ours/shop').begin()
holder.execute('BEGIN EXCLUSIVE')


def commit(writer):
    began = time.time()
    try:
        writer.execute('COMMIT')
        raise AssertionError('the commit did not meet the lock')
    except sqlite3.Error as error:
        return error.sqlite_errorname, time.time() - began


control = commit(writers[0])
assert control[0] == 'SQLITE_BUSY' and control[1] < 3, control
# Each is charged for its pages, which take a few bytes to send. The small ones fill what the large ones leave.
for handle, count in enumerate([200] * 400 + [1] * 400, 2):
    pages = [(line.pages + 1 + n, image(b'', line.page_size)) for n in range(count)]
    line.send(line.step(line.commit_body(line.pages + count, pages), handle))
try:
    raise AssertionError('a waiter was answered: ' + line.receive().kind)
except Refused as refusal:
    assert refusal.args[0] == 'Later', refusal
time.sleep(2)
code, took = commit(writers[1])
verdict(took > 4, 'a COMMIT with a busy_timeout of 0.1 s gave %s after %.1f s' % (code, took))
