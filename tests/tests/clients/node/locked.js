// Under `retry`, everything runs once, and no transaction loses a conflict. It is run with many writers, and with one.

const assert = require("node:assert/strict");
const { AsyncResource } = require("node:async_hooks");
const { once } = require("node:events");
const http = require("node:http");
const http2 = require("node:http2");
const { text } = require("node:stream/consumers");
const { test } = require("node:test");
const { setTimeout: sleep } = require("node:timers/promises");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");
const { assertSoldOnce, byHand, column, connect, db, gate, log, openKnex, openTypeORM, race, sell, sellThroughKnex, tally } = require("./shop");

const { retry } = pagefold;
// Runs code as a timer or a queue would, outside any request.
const outside = AsyncResource.bind((work) => work());

test("the first use says once what has changed", async () => {
  const notices = [];
  process.on("warning", (it) => it.code === "PAGEFOLD_RETRY" && notices.push(it.message));
  retry(sell), retry(sell);
  await sleep(1);
  assert.equal(notices.length, 1);
  assert.match(notices[0], /For full speed/);
});

// These two come before any transaction that awaits.
test("a handler that has become a stream lets the next begin", async () => {
  const next = gate();
  await Promise.all([retry(() => next, { timeout: Infinity })({ headersSent: true }), retry(next.open)()]);
});

test("one that is only slow keeps its turn, so it meets no later one's transaction", async () => {
  await Promise.all([retry(() => sleep(1200).then(() => log("slow")))(), retry(() => byHand(() => sleep(400)))()]);
  assert.deepEqual(column("SELECT * FROM log"), ["slow"]);
});

test("a connection waits longer in the line for the lock, unless it has a timeout of its own", () => {
  const waits = [5000, 700].map((it) => connect(it).exec("DELETE FROM log").pragma("busy_timeout", { simple: true }));
  assert.deepEqual(waits, [30_000, 700]);
});

test("a request that has committed is not left half done, and has its effect once", async () => {
  let charges = 0;
  assert.equal(await retry((word) => (log("paid"), db.transaction(sell)(), pagefold.noteEffects(), charges++, word))("done"), "done");
  assertSoldOnce();
  assert.deepEqual([charges, column("SELECT * FROM log")], [1, ["paid"]]);
});

test("nor is one that uses Knex", async (t) => {
  const knex = openKnex();
  t.after(() => knex.destroy());
  await retry(() => knex.transaction(sellThroughKnex))();
  assertSoldOnce();
});

test("nor one whose transaction is a script, or has one", async () => {
  db.function("race", () => (race(), 1));
  await retry(() => db.exec("BEGIN; UPDATE stock SET n = n - race(); INSERT INTO sales(buyer) VALUES ('me'); COMMIT"))();
  assertSoldOnce();
  await retry(() => (db.exec("BEGIN"), sell(), db.exec("INSERT INTO log VALUES (1); COMMIT")))();
  await retry(db.transaction(() => (db.exec("INSERT INTO log VALUES (2); UPDATE stock SET n = n * 2"), race())))();
  assert.deepEqual([tally.losses, column("SELECT * FROM log"), db.inTransaction], [0, [1, 2], false]);
});

test("nor one whose transaction a timer's write joins", async () => {
  let charges = 0;
  const work = async () => {
    db.prepare("SELECT * FROM stock").all();
    await outside(() => sleep(1).then(() => log("timer")));
    pagefold.noteEffects(), charges++;
    sell();
  };
  await retry(() => byHand(work))();
  assertSoldOnce();
  assert.deepEqual([charges, column("SELECT * FROM log")], [1, ["timer"]]);
});

// The second argument is what Node, Koa or Fastify would give to a handler.
const asKoa = (res) => ({ res });
const asFastify = (raw) => ({ raw, send: (body) => sleep(5).then(() => raw.end(body)) });
const ANSWERS = {
  "before its transaction": [(it) => it, (response) => (response.end("booked"), db.transaction(sell)())],
  "inside it": [(it) => it, db.transaction((response) => (response.end("booked"), sell()))],
  "and destroys its response": [(it) => it, (response) => byHand(async () => (sell(), await new Promise((it) => response.end("booked", it)), response.destroy()))],
  "through a context": [asKoa, ({ res }) => (res.write("boo"), db.transaction(sell)(), res.end("ked"))],
  "behind a hook that awaits": [asFastify, db.transaction((reply) => void (sell(), reply.send("booked")))],
};
for (const [how, [wrap, handler]] of Object.entries(ANSWERS)) {
  test(`a request that answers ${how} is saved, and its client is answered once`, async (t) => {
    const served = gate();
    const server = http.createServer((_, response) => served.open(retry(handler)(wrap(response)))).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    const [response] = await once(http.get({ host: "127.0.0.1", port: server.address().port, agent: false }), "response");
    assert.equal(await text(response), "booked");
    await served;
    assertSoldOnce();
  });
}

test("so it is over HTTP/2", async (t) => {
  const handler = retry(db.transaction(({ res }) => void (res.writeHead(201).end("booked"), sell())));
  const server = http2.createServer((_, response) => handler(asKoa(response))).listen(0, "127.0.0.1");
  await once(server, "listening");
  const client = http2.connect(`http://127.0.0.1:${server.address().port}`);
  t.after(() => (client.close(), server.close()));
  assert.equal(await text(client.request()), "booked");
  assertSoldOnce();
});

test("with TypeORM, no request reads or joins another's transaction, whatever has been saved outside", async () => {
  const source = await openTypeORM();
  const declined = retry(() => source.transaction(async (it) => (await it.save("sales", { buyer: "ann" }), await sleep(50), assert.fail("declined"))));
  const bare = retry(async () => (await sleep(10), await source.query("INSERT INTO log SELECT count(*) FROM sales")));
  const requests = [bare(), assert.rejects(declined(), /declined/), bare()];
  await Promise.all([...requests, source.query("UPDATE stock SET n = 1")]);
  assert.deepEqual([column("SELECT * FROM log"), column("SELECT * FROM sales")], [[0, 0], []]);
});

test("its requests and their jobs, all begun at once, are each saved or not by themselves", async () => {
  const source = await openTypeORM();
  const book = retry((buyer) => source.transaction(async (it) => (await it.save("sales", { buyer }), await sleep(1), assert.ok(buyer))));
  await Promise.allSettled([book("a"), retry(() => Promise.allSettled([book(""), book("b")]))(), retry(() => void book("c"))(), book(""), book("d")]);
  assert.deepEqual(column("SELECT buyer FROM sales ORDER BY id"), ["a", "b", "c", "d"]);
});

test("whatever TypeORM's callers are told is saved, however their transactions, saves and writes overlap and fail", () => overlap(false));
test("so it is if joining is declared, and their code uses the data source too", () => overlap(true));

async function overlap(joins) {
  const source = await openTypeORM({ joins });
  let [seed, count, confirmed] = [1, 0, 0];
  const below = (most) => (seed = (seed * 48271) % 2147483647) % most;
  const pause = async () => {
    for (let left = below(3); left > 0; left--) await (below(2) ? new Promise(setImmediate) : null);
  };
  // Each gives the names that it has been told are saved.
  const write = async (manager) => {
    const buyer = `n${count++}`;
    await (below(2) ? manager.save("sales", { buyer }) : manager.query("INSERT INTO sales(buyer) VALUES (?)", [buyer]));
    return [buyer];
  };
  const nest = (manager, depth) => manager.transaction(async (its) => {
    const saved = await several(its, depth + 1);
    if (below(30) === 0) await its.query("INSERT OR ROLLBACK INTO stock VALUES (1, 0)").catch(() => {});
    assert.ok(below(4));
    return saved;
  });
  const caller = async (manager, depth) => {
    const which = () => (below(3) || (depth && !joins) ? manager : source.manager);
    const first = await (depth === 0 || (depth < 3 && below(2)) ? nest(which(), depth) : write(which())).catch(() => []);
    return [...first, ...(await pause().then(() => write(depth ? which() : source.manager)).catch(() => []))];
  };
  const several = async (manager, depth) => (await Promise.all([0, 1, 2].map(() => caller(manager, depth)))).flat();
  for (let round = 0; round < 40; round++) {
    const manager = round % 2 ? source.manager : source.createQueryRunner().manager;
    const told = await retry(several)(manager, 0);
    assert.deepEqual(column("SELECT buyer FROM sales").sort(), told.sort());
    assert.equal(source.driver.databaseConnection.inTransaction, false);
    db.exec("DELETE FROM sales");
    confirmed += told.length;
  }
  assert.ok(confirmed > count / 10, `only ${confirmed} of ${count} writes were confirmed`);
}

test("a query runner with no catch is committed though others write meanwhile, and leaves no lock behind", async () => {
  const source = await openTypeORM();
  const runner = source.createQueryRunner();
  let other;
  await retry(async () => {
    await runner.startTransaction();
    await runner.query("INSERT INTO sales(buyer) VALUES ('me')");
    race(), (other = outside(() => source.query("INSERT INTO log VALUES (1)"))), await sleep(1);
    await runner.commitTransaction();
  })();
  await other;
  log(2, connect(100));
  assert.deepEqual([column("SELECT buyer FROM sales"), column("SELECT * FROM log")], [["me"], [1, 2]]);
});

test("a transaction that a request does not wait for is saved, and the next request waits for it", async () => {
  const source = await openTypeORM();
  let counted;
  const count = () => source.transaction(async (it) => (await it.query("UPDATE stock SET n = n - 1"), race(), await sleep(20)));
  const show = retry(async () => ((counted = count()), await sleep(1), "page"));
  assert.deepEqual(await Promise.all([show(), retry(() => column("SELECT n FROM stock"))()]), ["page", [99]]);
  await counted;
});

test("a handler that has had its time is refused a part in the transaction of one that has gone ahead", async () => {
  const [begun, tried] = [gate(), gate()];
  const slow = retry(() => begun.then(() => log("slow")), { timeout: 20 })();
  const next = retry(() => byHand(() => (log("next"), begun.open(), tried)))();
  await assert.rejects(slow.finally(tried.open), pagefold.isBusy);
  await next;
  assert.deepEqual(column("SELECT * FROM log"), ["next"]);
});

test("a busy error leaves no transaction open, whether or not the program rolls back, and its timers go on saving", async () => {
  const [holder, hasty] = [connect(), connect(20)];
  for (const handle of [() => {}, () => hasty.inTransaction && hasty.exec("ROLLBACK"), () => hasty.exec("ROLLBACK")]) {
    let timer;
    const book = () => {
      holder.exec("BEGIN EXCLUSIVE");
      timer = sleep(30).then(() => log("timer", hasty));
      hasty.exec("BEGIN");
      try {
        log("lost", hasty);
      } finally {
        holder.exec("COMMIT");
      }
    };
    await assert.rejects(retry(book)().catch((error) => (handle(), Promise.reject(error))), pagefold.isBusy);
    hasty.pragma("busy_timeout = 30000");
    await timer;
    hasty.pragma("busy_timeout = 20");
  }
  assert.deepEqual(column("SELECT * FROM log"), ["timer", "timer", "timer"]);
});

test("a write that comes before that transaction has been rolled back is not lost with it", async () => {
  const failure = new Database.SqliteError("database is locked", "SQLITE_BUSY");
  await assert.rejects(retry(() => (db.exec("BEGIN"), log("lost"), Promise.reject(failure)))(), pagefold.isBusy);
  log("kept");
  await retry(() => {})();
  assert.deepEqual(column("SELECT * FROM log"), ["kept"]);
});

test("a handler that has only read does not lock out its own second connection", async () => {
  await retry(() => byHand(() => (db.prepare("SELECT * FROM stock").all(), log(1, connect()))))();
  assert.deepEqual(column("SELECT * FROM log"), [1]);
});

test("a function still runs beside other writers", async () => {
  tally.expectedLosses = 1;
  await retry(() => pagefold.transaction(db, sell, { repeatable: true }))();
  assertSoldOnce();
});

test("it waits for another request's lock on another connection, and neither takes that nor stops its holder", async (t) => {
  const [knex, hasRead] = [openKnex(), gate()];
  t.after(() => knex.destroy());
  const sale = retry(() => knex.transaction(async (trx) => (await trx("stock"), hasRead.open(), await sleep(50), sellThroughKnex(trx))))();
  await hasRead;
  await Promise.all([sale, pagefold.transaction(db, () => db.exec("INSERT INTO log SELECT n FROM stock"))]);
  assertSoldOnce();
  assert.deepEqual(column("SELECT * FROM log"), [99]);
});

test("a job that schedules its own next run can go on for ever", async () => {
  const [done, poll] = [gate(), retry((left) => void (left ? setImmediate(poll, left - 1) : done.open()))];
  poll(5000);
  await done;
});

test("an error goes to Express, which would leave a promise unhandled", async () => {
  let passedOn;
  await retry(() => assert.fail("a bug"))({}, { headersSent: false }, (error) => (passedOn = error));
  assert.equal(passedOn.message, "a bug");
});
