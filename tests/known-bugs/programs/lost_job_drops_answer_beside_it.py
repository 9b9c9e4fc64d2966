#!/usr/bin/python3
"""A Node request that only reads gets no answer, because a best-effort transaction that it has started beside itself loses.

It counts a visit with TypeORM, does not wait for that, and catches its error. Then it reads, and answers.
  awaits  it waits for the count after it has answered, as under Express.   hook  it answers through a reply like Fastify's, whose `onSend` hook awaits.
No fault. The controls have no rival, or give the count its own `retry`.
"""
from lib import *

serve(None, '--turn-lease', '0')
PROGRAM = '''
    const [name, extension, how, variant] = process.argv.slice(2), pagefold = require("pagefold"), { setTimeout: sleep } = require("timers/promises");
    const rival = require("async_hooks").AsyncResource.bind((sql) =>
      require("child_process").execFileSync("sqlite3", [":memory:", `.load ${extension}`, `.open file:${name}?vfs=pagefold`, ".timeout 60000", sql]));
    pagefold.load({ files: `${name}.db=${name}`, writers: "many" });
    new (require("typeorm").DataSource)({ type: "better-sqlite3", database: `${name}.db` }).initialize().then((source) => {
      let attempts = 0;
      const plain = () => source.transaction(async (manager) => {
        const [{ n }] = await manager.query("SELECT n FROM visits");
        await manager.query("UPDATE visits SET n = ?", [n + 1]);
        if (!attempts++ && variant !== "alone") rival("UPDATE visits SET n = n * 2");
      });
      const count = variant === "job" ? pagefold.retry(plain) : plain;
      const show = pagefold.retry(async (request, response) => {
        const counted = count().catch(() => {});
        for (let i = 0; i < 3; i++) await source.query("SELECT 1");
        if (how === "hook") return response.send("page");
        response.end("page");
        await counted;
      });
      const asFastify = (raw) => ({ raw, get sent() { return raw.writableEnded; }, send(body) { sleep(5).then(() => this.raw.writeHead(200).end(body)); } });
      const server = require("http").createServer((request, raw) => show(request, how === "hook" ? asFastify(raw) : raw)).listen(0, "127.0.0.1", async () => {
        console.log(await fetch(`http://127.0.0.1:${server.address().port}`).then((it) => it.status, () => 0));
        process.exit();
      });
    });
'''


def status(how, variant):
    connect(how + variant).execute('CREATE TABLE visits AS SELECT 9 AS n')
    return int(must(with_node_package(PROGRAM, how + variant, BIN + '/libpagefold', how, variant)))


WAYS = 'awaits', 'hook'
need({status(how, variant) for how in WAYS for variant in ('alone', 'job')} == {200}, 'a control failed')
results = {how: status(how, 'loses') for how in WAYS}
verdict(set(results.values()) != {200}, 'status (0 is no answer): %s' % results)
