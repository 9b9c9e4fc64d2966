#!/usr/bin/python3
"""In Node, a transaction that awaits a queue's job stalls for the job's whole timeout, if both are in `retry` and share a connection.

The control's job is outside `retry`. Cause: the job looks like another request, and so waits for the transaction to end.
"""
from rig.applications import serve
from rig.packages import must, with_node_package
from rig.script import need, verdict

PROGRAM = '''
    const { load, retry } = require("pagefold"), how = process.argv[2];
    load({ files: `${how}.db=${how}`, writers: "one" });
    const db = new (require("better-sqlite3"))(`${how}.db`), job = () => db.exec("INSERT INTO t VALUES (1)");
    const queue = require("node:async_hooks").AsyncResource.bind(how === "control" ? job : retry(job, { timeout: 4000 }));
    db.exec("CREATE TABLE t(a)");
    const began = performance.now();
    retry(async () => (db.exec("BEGIN"), await queue(), db.exec("COMMIT")))().catch(() => {}).then(() => console.log((performance.now() - began) / 1000));
'''
serve()
control, stalled = (float(must(with_node_package(PROGRAM, how))) for how in ('control', 'retried'))
need(control < 2, 'the control failed')
verdict(stalled > 3, 'the transaction took %.1f s, and %.1f s with its job outside retry' % (stalled, control))
