#!/usr/bin/python3
"""A read token keeps a snapshot open past the window, until the history is over its limit. Commits are refused for as long.

In the control nobody reads. Commits go on once the snapshot is closed, which is checked too.
Cause: collection respects every pin (`expired` in crates/history/src/collect.rs), and what that keeps counts against the limit.
"""
from lib import *

open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
token = lambda access: pf('token', '--key', TMP + '/key', '--database', 'ours/*', '--access', access).stdout.strip()
os.environ['PAGEFOLD_TOKEN'] = token('admin')
serve(7433, '--token-keys', TMP + '/trusted', '--max-history-size', '1MB')
writers = {name: connect('ours/' + name) for name in ('control', 'pinned')}
for db in writers.values():
    db.executescript('CREATE TABLE t(v); INSERT INTO t VALUES (1)')
reader = connect('ours/pinned', '&token=' + token('read'))
reader.executescript('BEGIN; SELECT * FROM t')
for name, db in writers.items():
    need(pf('retention', 'ours/' + name, '1s').returncode == 0, 'the window was not set')
    db.executescript('UPDATE t SET v = randomblob(400000);' * 4)


def commits_after_collection(name):
    need(pf('gc', 'ours/' + name).returncode == 0, 'nothing was collected')
    try:
        return bool(writers[name].execute('UPDATE t SET v = random()'))
    except sqlite3.Error:
        need('over its limit' in why(writers[name]), why(writers[name]))


need(commits_after_collection('control'), 'the control was refused')
is_refused = not any(commits_after_collection('pinned') for _ in range(3))
reader.close()
need(any(commits_after_collection('pinned') or time.sleep(2) for _ in range(40)), 'commits did not go on')
verdict(is_refused, 'commits beside the snapshot were %s' % ('refused' if is_refused else 'saved'))
