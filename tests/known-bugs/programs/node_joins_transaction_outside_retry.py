#!/usr/bin/python3
"""Node, with `writers: "many"`: a request is answered with success, and its write is lost with a transaction that began outside `retry`.

All of a process's requests share one connection. A job that is not wrapped in `pagefold.retry` begins a transaction and awaits something.
A request's write joins it. The job's COMMIT loses a conflict, and only the job hears of that. In the control the job is wrapped too.
Cause: `mustWait` in clients/node/driver.js keeps others out only of a transaction that belongs to a request.
"""
from lib import *

serve()
PROGRAM = '''
    const pagefold = require("pagefold"), Database = require("better-sqlite3");
    const { setTimeout: sleep } = require("node:timers/promises");
    const how = process.argv[2];
    pagefold.load({ files: `shop.db=${how}`, writers: "many" });
    const db = new Database("shop.db"), rival = new Database("shop.db", { timeout: 200 });
    rival.exec("CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE guest(name)");
    pagefold.retry(() => {})();
    async function job() {
      db.exec("BEGIN");
      try {
        db.exec(`UPDATE stock SET n = ${db.prepare("SELECT n FROM stock").pluck().get() - 1}`);
        await sleep(500);
        db.exec("COMMIT");
      } catch (error) {
        db.exec("ROLLBACK");
        throw error;
      }
    }
    (async () => {
      const outcome = (promise) => promise.then(() => "ok", (error) => String(error.code));
      const first = outcome((how == "control" ? pagefold.retry(job) : job)());
      await sleep(10);
      try { rival.exec("UPDATE stock SET n = n - 10"); } catch {}  // another server's write, unless the job has the lock
      const request = outcome(pagefold.retry(async () => db.exec("INSERT INTO guest VALUES ('bob')"))());
      console.log(JSON.stringify([await first, await request, rival.prepare("SELECT count(*) FROM guest").pluck().get()]));
    })();
'''
control = eval(must(with_node_package(PROGRAM, 'control')))
need(control == ['ok', 'ok', 1], 'the control failed: %s' % control)
job, request, saved = eval(must(with_node_package(PROGRAM, 'outside')))
verdict(request == 'ok' and not saved, "the job: %s, the request: %s, the request's rows that are saved: %d" % (job, request, saved))
