// What a caller is told is what was saved, once, however the transaction ends.

const assert = require("node:assert/strict");
const { once } = require("node:events");
const http = require("node:http");
const { test } = require("node:test");
const { setImmediate: nextTurn } = require("node:timers/promises");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");
const { assertSoldOnce, column, connect, db, declareAllRepeatable, log, openKnex, openTypeORM, rival, sell, sellThroughKnex, tally } = require("./shop");

declareAllRepeatable();

const ledger = new Database("ledger.db").exec("CREATE TABLE log(line)");
const takeLedger = () => ledger.prepare("DELETE FROM log").run().changes;
const ENDS_TRANSACTION = "INSERT OR ROLLBACK INTO stock VALUES (1, 0)";

function withKnex(name, body) {
  test(name, async (t) => {
    const knex = openKnex();
    t.after(() => knex.destroy());
    await body(knex);
  });
}

withKnex("a handle's commit that loses is rejected, as often as it is asked", async (knex) => {
  tally.expectedLosses = 2;
  for (const begin of [() => knex.transaction(), () => knex.transactionProvider()()]) {
    const trx = await begin();
    await sellThroughKnex(trx);
    await assert.rejects(trx.commit(), pagefold.isBusy);
    await assert.rejects(trx.commit(), pagefold.isBusy);
    await trx.rollback();
  }
  assert.deepEqual(column("SELECT buyer FROM sales"), ["rival", "rival"]);
});

withKnex("so is one inside a callback, and one that nobody awaits ends no process", async (knex) => {
  tally.expectedLosses = 2;
  let isConfirmed = false;
  await assert.rejects(knex.transaction(async (trx) => (await sellThroughKnex(trx), await trx.commit(), (isConfirmed = true))), pagefold.isBusy);
  await assert.rejects(knex.transaction((trx) => void sellThroughKnex(trx).then(() => void trx.commit())), pagefold.isBusy);
  assert.equal(isConfirmed, false);
});

withKnex("nothing is confirmed or saved after an error has ended the transaction, nested or not", async (knex) => {
  const trx = await knex.transaction();
  const inner = await trx.transaction();
  await inner("log").insert({ line: 1 });
  await assert.rejects(inner.raw(ENDS_TRANSACTION));
  const told = [];
  for (const step of [inner.commit, () => trx("log").insert({ line: 2 }), trx.commit]) told.push(await step().then(() => "saved", () => "failed"));
  assert.deepEqual([told, column("SELECT * FROM log")], [["failed", "failed", "failed"], []]);
});

withKnex("a loser leaves its connection fit for the next request, with foreign keys on", async (knex) => {
  tally.expectedLosses = 1;
  await assert.rejects(knex.transaction(sellThroughKnex, { enforceForeignCheck: false }), pagefold.isBusy);
  await pagefold.transaction(knex, sellThroughKnex);
  assertSoldOnce();
  assert.deepEqual(await knex.raw("PRAGMA foreign_keys"), [{ foreign_keys: 1 }]);
});

for (const [how, charge] of Object.entries({
  "a statement": () => log(1, ledger),
  "a script": () => ledger.exec("SELECT 1; INSERT INTO log VALUES (1)"),
  "the driver's transaction": ledger.transaction(() => log(1, ledger)),
  "a function of its own": () => void pagefold.transaction(ledger, () => log(1, ledger)),
})) {
  test(`a function that writes another database by ${how} takes the lock first`, async () => {
    takeLedger();
    await pagefold.transaction(db, () => (charge(), sell()));
    assertSoldOnce();
    assert.equal(takeLedger(), 1);
  });
}

test("one that has written on a second connection to its own database is not called again", async () => {
  tally.expectedLosses = 1;
  await assert.rejects(pagefold.transaction(db, () => (log(1, connect()), sell())), pagefold.isBusy);
  assert.deepEqual(column("SELECT * FROM log"), [1]);
});

withKnex("one that reads there first may still write there, before an await or after it", async (knex) => {
  const second = connect();
  const count = () => log(second.prepare("SELECT count(*) FROM log").pluck().get(), second);
  await pagefold.transaction(db, count);
  await pagefold.transaction(knex, async () => (await nextTurn(), count()));
  assert.deepEqual(column("SELECT * FROM log"), [0, 1]);
});

test("but it then lacks the lock that guards those reads, and saves nothing of its own", async () => {
  const second = connect();
  const work = () => (log(second.prepare("SELECT n FROM stock").pluck().get(), second), db.exec("UPDATE stock SET n = 7"));
  for (const repeatable of [true, false]) await assert.rejects(pagefold.transaction(db, work, { repeatable }), /lacks the lock/);
  assert.deepEqual([column("SELECT * FROM log"), column("SELECT n FROM stock")], [[100, 100], [100]]);
});

test("it is refused what a second connection has from an older snapshot", async () => {
  const second = connect();
  const stock = second.prepare("SELECT n FROM stock").pluck();
  for (const read of [() => stock.get(), () => [...stock.iterate()][0]]) {
    const take = (repeatable) => pagefold.transaction(db, () => db.prepare("UPDATE stock SET n = ?").run(read() - 1), { repeatable });
    second.exec("BEGIN TRANSACTION readonly"), read();
    await take(false);
    for (const repeatable of [true, false]) await assert.rejects(take(repeatable), /older snapshot/);
    second.exec("COMMIT");
    await take(true);
  }
  assert.deepEqual(column("SELECT n FROM stock"), [96]);
});

test("it may read there beside an iterator of either connection, and in an SQL function", async () => {
  const [own, second] = [connect(), connect()];
  const stock = () => second.prepare("SELECT n FROM stock").pluck().get();
  own.function("stock", stock);
  const beside = (on) => () => log(Array.from(on.prepare("SELECT * FROM stock").iterate(), stock)[0], own);
  for (const work of [beside(own), beside(second), () => own.exec("INSERT INTO log VALUES (stock())")]) {
    for (const repeatable of [true, false]) await pagefold.transaction(own, work, { repeatable });
  }
  assert.deepEqual(column("SELECT * FROM log"), Array(6).fill(100));
});

test("one that only reads another database is called again", async () => {
  tally.expectedLosses = 1;
  await pagefold.transaction(db, () => (ledger.transaction(() => ledger.prepare("SELECT * FROM log").all())(), sell()));
  assertSoldOnce();
});

test("a function that has ended its transaction saves no part of its work", async () => {
  await assert.rejects(pagefold.transaction(db, () => (log(1), assert.throws(() => db.exec(ENDS_TRANSACTION)), log(2))));
  await assert.rejects(pagefold.transaction(db, () => (log(3), db.exec("COMMIT"))));
  assert.deepEqual(column("SELECT * FROM log"), []);
});

test("nor does one that is refused for awaiting, and goes on", async () => {
  const both = async () => (await log(1), log(2));
  await assert.rejects(pagefold.transaction(db, () => both()), /can't await/);
  await nextTurn();
  assert.deepEqual(column("SELECT * FROM log"), []);
});

withKnex("one for Knex that writes another database before it awaits takes the lock first", async (knex) => {
  takeLedger();
  await pagefold.transaction(knex, async (trx) => (log(1, ledger), sellThroughKnex(trx)));
  assertSoldOnce();
  assert.equal(takeLedger(), 1);
});

test("TypeORM's commit is not called busy for what a subscriber meets after it", async () => {
  const [source, holder, hasty] = [await openTypeORM(), connect(), connect(20)];
  source.subscribers.push({ afterTransactionCommit: () => (holder.exec("BEGIN EXCLUSIVE"), log(2, hasty)) });
  const error = await source.transaction((it) => it.query("INSERT INTO log VALUES (1)")).catch((it) => it);
  holder.exec("ROLLBACK");
  assert.deepEqual([pagefold.isBusy(error), error.code, column("SELECT * FROM log")], [false, "PAGEFOLD_ALREADY_SAVED", [1]]);
});

test("TypeORM goes on committing after a failed commit that nobody has rolled back", async () => {
  tally.expectedLosses = 1;
  const source = await openTypeORM();
  const [runner, own] = [source.createQueryRunner(), source.driver.databaseConnection];
  await runner.startTransaction();
  own.exec("ROLLBACK").exec("BEGIN TRANSACTION concurrent");
  sell(own);
  await assert.rejects(runner.commitTransaction(), pagefold.isBusy);
  await nextTurn();
  await source.query("SELECT * FROM log").catch(() => {});
  await assert.rejects(source.transaction(async () => assert.fail("declined")));
  await source.transaction((it) => it.query("INSERT INTO log VALUES (1)"));
  const saved = column("SELECT * FROM log");
  await source.destroy();
  assert.deepEqual(saved, [1]);
});

for (const hasLost of [true, false]) {
  test(`TypeORM's late rollback of ${hasLost ? "a lost" : "an open"} transaction leaves another's whole or failed`, async () => {
    tally.expectedLosses = Number(hasLost);
    const source = await openTypeORM({ joins: true });
    const [first, second, own] = [source.createQueryRunner(), source.createQueryRunner(), source.driver.databaseConnection];
    await first.startTransaction();
    if (hasLost) own.exec("ROLLBACK").exec("BEGIN TRANSACTION concurrent");
    sell(own);
    if (hasLost) await assert.rejects(first.commitTransaction(), pagefold.isBusy);
    await second.startTransaction();
    await second.manager.query("INSERT INTO log VALUES (1)");
    await source.query("SELECT 1");
    await first.rollbackTransaction();
    for (const step of [() => second.manager.query("INSERT INTO log VALUES (2)"), () => second.commitTransaction()]) {
      await (hasLost ? step() : assert.rejects(step(), pagefold.isBusy));
    }
    if (!hasLost) await second.rollbackTransaction();
    await source.transaction((it) => it.query("INSERT INTO log VALUES (3)"));
    assert.deepEqual([column("SELECT * FROM log"), column("SELECT buyer FROM sales")], hasLost ? [[1, 2, 3], ["rival"]] : [[3], []]);
  });
}

test("a TypeORM transaction that was undone with another's stays failed after it rolls back an inner one", async () => {
  const source = await openTypeORM({ joins: true });
  const [first, second] = [source.createQueryRunner(), source.createQueryRunner()];
  for (const it of [first, second, second]) await it.startTransaction();
  for (const it of [first, second]) await it.rollbackTransaction();
  await assert.rejects(second.query("INSERT INTO log VALUES (1)"), pagefold.isBusy);
  await second.rollbackTransaction();
  await second.query("INSERT INTO log VALUES (2)");
  assert.deepEqual(column("SELECT * FROM log"), [2]);
});

test("TypeORM's transactions that overlap are each saved or not by themselves, and one inside another goes with that", async () => {
  const source = await openTypeORM({ joins: true });
  const byRunner = async (work) => {
    const runner = source.createQueryRunner();
    await runner.startTransaction();
    await work(runner).then(() => runner.commitTransaction(), (error) => runner.rollbackTransaction().then(() => assert.fail(error)));
  };
  const book = async (n) => {
    if (n % 5 > 2) await nextTurn();
    await (n % 2 ? (work) => source.transaction(work) : byRunner)(async (it) => {
      await it.query(`INSERT INTO log VALUES (${n})`);
      await nextTurn();
      const inner = (fails) => source.transaction(async (it) => (await it.query(`INSERT INTO log VALUES (${n})`), await nextTurn(), assert.ok(!fails)));
      await Promise.allSettled([inner(true), inner(false)]);
      assert.ok(n % 3);
    });
    assert.equal(column(`SELECT * FROM log`).filter((it) => it === n).length, 2);
  };
  const all = [...Array(30).keys()];
  const told = await Promise.allSettled(all.map(book));
  assert.deepEqual(all.filter((n) => told[n].status === "fulfilled"), all.filter((n) => n % 3));
  assert.deepEqual(column("SELECT * FROM log ORDER BY 1"), all.flatMap((n) => (n % 3 ? [n, n] : [])));
});

test("TypeORM's commit waits for a transaction that its own code has left running", async () => {
  const source = await openTypeORM({ joins: true });
  const slow = async (it) => (await nextTurn(), await nextTurn(), await it.query("INSERT INTO log VALUES (2)"), assert.fail("declined"));
  await source.transaction(async (it) => (await it.query("INSERT INTO log VALUES (1)"), source.transaction(slow).catch(() => {}), nextTurn()));
  assert.deepEqual(column("SELECT * FROM log"), [1]);
});

test("TypeORM's starts that overlap on one runner take turns", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  await Promise.all([0, 1, 2].map(async (n) => {
    await runner.startTransaction();
    await runner.query(`INSERT INTO log VALUES (${n})`);
    await (n === 1 ? runner.rollbackTransaction() : runner.commitTransaction());
  }));
  assert.deepEqual(column("SELECT * FROM log"), [0, 2]);
});

test("TypeORM gets over an error that has ended its transaction, though a subscriber writes as it rolls back", async () => {
  const source = await openTypeORM();
  const subscriber = { beforeTransactionRollback: ({ manager }) => manager.query("INSERT INTO log VALUES (2)") };
  source.subscribers.push(subscriber);
  const item = (it) => it.transaction((its) => its.query(ENDS_TRANSACTION)).catch(() => {});
  await assert.rejects(source.transaction(async (it) => (await it.query("INSERT INTO log VALUES (1)"), item(it))), pagefold.isBusy);
  await source.transaction((it) => it.query("INSERT INTO log VALUES (3)"));
  assert.deepEqual(column("SELECT * FROM log"), [3]);
});

test("a TypeORM write that waits for a nested transaction fails if its own is rolled back meanwhile", async () => {
  const source = await openTypeORM();
  let write;
  await assert.rejects(source.transaction(async (outer) => {
    await new Promise((begun) => outer.transaction(async () => (begun(), await nextTurn(), nextTurn())).catch(() => {}));
    write = outer.query("INSERT INTO log VALUES (1)").then(() => "saved", () => "failed");
    await nextTurn();
    assert.fail("declined");
  }));
  assert.deepEqual([await write, column("SELECT * FROM log")], ["failed", []]);
});

test("a TypeORM subscriber may write in each step, and a nested manager has its events' runner", async () => {
  const source = await openTypeORM();
  const runners = new Set();
  const note = ({ manager, queryRunner }) => (runners.add(queryRunner), manager.query("INSERT INTO log VALUES (1)"));
  source.subscribers.push({ afterTransactionStart: note, afterInsert: note, beforeTransactionCommit: note, afterTransactionCommit: note });
  await source.transaction((outer) => outer.transaction((it) => (runners.add(it.queryRunner), it.save("sales", { buyer: "me" }))));
  assert.deepEqual([runners.size, column("SELECT count(*) FROM log")], [1, [7]]);
});

test("a late ROLLBACK fails once a write has been saved, and before TypeORM's none is", async () => {
  tally.expectedLosses = 1;
  const loseAndWrite = (on) => {
    sell(on.exec("BEGIN TRANSACTION concurrent"));
    assert.throws(() => on.exec("COMMIT"), pagefold.isBusy);
    assert.throws(() => on.prepare("SELECT * FROM log").all());
    log(1, on);
  };
  loseAndWrite(db);
  assert.throws(() => db.exec("ROLLBACK"), /no transaction is active/);
  const source = await openTypeORM();
  const own = source.driver.databaseConnection;
  source.subscribers.push({ beforeTransactionRollback: () => source.query("SELECT * FROM log").catch(() => log(2, own)) });
  const lose = async () => (own.exec("UPDATE stock SET n = n * 3").pragma("pagefold_release_lock = concurrent"), rival(30_000));
  await assert.rejects(source.transaction(lose), pagefold.isBusy);
  await assert.rejects(source.transaction(async () => assert.fail("declined")));
  await source.transaction((it) => it.query("INSERT INTO log VALUES (3)"));
  assert.deepEqual(column("SELECT * FROM log"), [1, 3]);
});

withKnex("a lost commit at the end of a callback's chain ends no process", async (knex) => {
  tally.expectedLosses = 1;
  await assert.rejects(knex.transaction((trx) => void sellThroughKnex(trx).then(trx.commit, trx.rollback)), pagefold.isBusy);
  await nextTurn();
});

withKnex("a write in the background of a function is not thrown at", async (knex) => {
  takeLedger();
  await pagefold.transaction(knex, async () => (setImmediate(log, 1, ledger), nextTurn()));
  await pagefold.transaction(db, () => queueMicrotask(() => log(2, ledger)));
  assert.equal(takeLedger(), 2);
});

withKnex("a transaction may step out of itself to vacuum", async (knex) => {
  await knex.transaction(async (trx) => {
    for (const sql of ["COMMIT", "VACUUM", "BEGIN", "INSERT INTO log VALUES (1)"]) await trx.raw(sql);
  });
  assert.deepEqual(column("SELECT * FROM log"), [1]);
});

withKnex("a function that asks over a socket which was kept alive is repeated", async (knex) => {
  tally.expectedLosses = 1;
  const server = http.createServer((_, response) => response.end("7")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const get = () => new Promise((done) => http.get(`http://127.0.0.1:${server.address().port}`, (it) => it.resume().on("end", done)));
  await get().then(nextTurn);
  await pagefold.transaction(knex, (trx) => get().then(() => sellThroughKnex(trx))).finally(() => server.close());
  assertSoldOnce();
});
