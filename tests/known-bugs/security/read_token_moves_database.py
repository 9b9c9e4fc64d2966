#!/usr/bin/python3
"""A read token can have its database moved from one server to another again and again. Each move costs the database its warm cache.

The token's holder tells the other server, with no truth in it, that it can't reach the owner.

Cause: a server believes a complaint (`Route` with suspects) about an owner that is quiet, whatever the token's access, since a reader
too must be able to start a failover. Nothing limits how often.
"""
from lib import *
import json

port = 7900
start('cluster', 'up', '--data', TMP + '/cluster', '--port', port, '--servers=2', '--packs', TMP + '/packs', *keys())
admin, reader = token('*', 'admin'), token('shop', 'read')
assert in_new_process('shop', admin, 'CREATE TABLE t(a)', timeout=20).startswith('ok')
info = lambda: json.loads(must('info', 'shop', '--json', PAGEFOLD_TOKEN=admin))


def is_moved():
    before = info()
    other = port + (before['owner'] == '127.0.0.1:%d' % port)
    client, end = Raw(other, reader), time.time() + 10
    complaint = num(3) + num(1) + num(int(before['id'], 16)) + seq([text(before['owner'])]) + b'\1'
    is_taken = False
    while not is_taken and time.time() < end:
        time.sleep(0.5)
        try:
            answer = client.ask(complaint)
            is_taken = answer.num() == 0 and answer.text() != before['owner']
        except Refused as refusal:
            print(refusal)
    return info()['owner'] != before['owner']


moves = sum(is_moved() for _ in range(4))
verdict(moves > 1, 'a read token had its database moved %d times in 4 tries, with both servers well' % moves)
