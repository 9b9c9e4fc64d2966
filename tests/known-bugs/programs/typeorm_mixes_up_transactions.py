#!/usr/bin/python3
"""Outside `retry`, a TypeORM transaction that overlaps another succeeds, and is then rolled back with that.

The control puts `retry` round each. Cause: TypeORM has one connection for all its callers, and takes the second
transaction for a savepoint of the first. It does so on a local file too.
"""
from lib import *

PROGRAM = '''
    const pagefold = require("pagefold"), { setTimeout: sleep } = require("node:timers/promises"), how = process.argv[2];
    pagefold.load({ files: `${how}.db=${how}`, writers: "many" });
    const wrap = how === "control" ? pagefold.retry : (work) => work;
    (async () => {
      const source = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: `${how}.db` }).initialize();
      await source.query("CREATE TABLE t(a)");
      const invalid = wrap(() => source.transaction(() => sleep(300).then(() => Promise.reject(new RangeError()))))().catch(() => {});
      await sleep(1);
      await wrap(() => source.transaction((it) => it.query("INSERT INTO t VALUES (1)")))();
      await invalid;
      console.log((await source.query("SELECT a FROM t")).length);
    })();
'''
serve()
control, saved = (int(must(with_node_package(PROGRAM, how))) for how in ('control', 'bare'))
need(control == 1, 'the control failed')
verdict(saved != 1, 'rows that the acknowledged transaction saved: %d' % saved)
