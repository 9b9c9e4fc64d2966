// A repeatable function runs beside other writers, and is called again. Nothing here turns the lock on.

const assert = require("node:assert/strict");
const { test } = require("node:test");
const { setTimeout: sleep } = require("node:timers/promises");
const { sql } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/better-sqlite3");
const pagefold = require("pagefold");
const { assertSoldOnce, byHand, column, connect, db, declareAllRepeatable, gate, log, openKnex, openTypeORM, rival, sell, sellThroughKnex, tally } = require("./shop");

declareAllRepeatable();

test("it is called until it commits, and gives its result", async () => {
  tally.expectedLosses = 2;
  assert.equal(await pagefold.transaction(db, () => (sell(), "done")), "done");
  assertSoldOnce();
});

test("so it is with Drizzle, with a script, and with a transaction of the driver's own inside", async () => {
  tally.expectedLosses = 1;
  const orm = drizzle(db);
  await pagefold.transaction(orm, () => {
    db.exec("INSERT INTO log VALUES (1); INSERT INTO log VALUES (2)");
    orm.transaction((inner) => (inner.run(sql`INSERT INTO log VALUES (3)`), sell()));
  });
  assertSoldOnce();
  assert.deepEqual(column("SELECT * FROM log"), [1, 2, 3]);
});

test("so it is with Knex, where it may await, and other requests wait for the connection", async (t) => {
  const knex = openKnex();
  t.after(() => knex.destroy());
  tally.expectedLosses = 2;
  const others = [];
  const work = async (trx) => (others.push(knex("log").insert({ line: 1 }).then()), await sleep(5), await sellThroughKnex(trx), "done");
  assert.equal(await pagefold.transaction(knex, work), "done");
  await Promise.all(others);
  assertSoldOnce();
  assert.deepEqual(column("SELECT * FROM log"), [1, 1, 1]);
  await assert.rejects(pagefold.transaction(knex, (trx) => trx("log").del().then(() => assert.fail("a bug"))), /a bug/);
  assert.equal((await knex("log")).length, 3);
});

test("a timeout bounds the calls, and another error is rolled back and passed on", async () => {
  tally.expectedLosses = 9;
  await assert.rejects(pagefold.transaction(db, sell, { timeout: 0 }), pagefold.isBusy);
  await assert.rejects(pagefold.transaction(db, () => (log(1), assert.fail("a bug"))), /a bug/);
  assert.deepEqual([tally.calls, column("SELECT * FROM log"), db.inTransaction], [1, [], false]);
});

test("a function that awaits, and one inside another transaction, are refused", async () => {
  assert.throws(() => pagefold.transaction(db, async () => log(1)), /can't await/);
  await assert.rejects(pagefold.transaction(db, () => (log(1), sleep(1))), /can't await/);
  assert.throws(db.transaction(() => pagefold.transaction(db, () => log(1))), /inside another/);
  assert.throws(() => pagefold.transaction({}, sell), /needs better-sqlite3/);
  assert.deepEqual(column("SELECT * FROM log"), []);
});

test("it waits for another's transaction on its connection, and is not rolled back with that", async () => {
  const declined = byHand(async () => (log(1), await sleep(20), assert.fail("declined")));
  await Promise.all([assert.rejects(declined, /declined/), pagefold.transaction(db, () => log(2))]);
  assert.deepEqual(column("SELECT * FROM log"), [2]);
});

test("an effect happens once, under the lock", async () => {
  let charges = 0;
  await pagefold.transaction(db, () => (pagefold.noteEffects(), charges++, sell()));
  assertSoldOnce();
  assert.equal(charges, 1);
});

test("with no retry, the transactions of the driver and of Knex take no lock", async (t) => {
  const knex = openKnex();
  t.after(() => knex.destroy());
  tally.expectedLosses = 2;
  assert.throws(db.transaction(sell), pagefold.isBusy);
  await assert.rejects(knex.transaction(sellThroughKnex), pagefold.isBusy);
  assert.deepEqual(column("SELECT buyer FROM sales"), ["rival", "rival"]);
});

test("but one that others may join does, so their writes are not lost with it", async () => {
  const source = await openTypeORM();
  const [begun, joined] = [gate(), gate()];
  const first = source.transaction(async (manager) => (await manager.query("SELECT * FROM stock"), begun.open(), joined));
  await begun;
  source.driver.databaseConnection.exec("UPDATE stock SET n = 7");
  assert.equal(rival(), false);
  joined.open();
  await first;
  assert.deepEqual(column("SELECT n FROM stock"), [7]);
});

test("while that only reads, it makes way for the process's other connections, and soon for anybody", async () => {
  const read = () => db.prepare("SELECT * FROM stock").all();
  await byHand(() => (read(), log(1, connect())));
  await byHand(async () => (read(), await sleep(1600), assert.ok(rival(30_000))));
  assert.deepEqual(column("SELECT * FROM log"), [1]);
});

test("so does one that a savepoint begins, or a script that has the word END", async () => {
  for (const [begin, end] of [["SAVEPOINT a", "RELEASE a"], ["BEGIN; SELECT CASE WHEN 1 THEN 1 END", "COMMIT"]]) {
    await (begin.startsWith("BEGIN") ? Promise.resolve(begin).then((sql) => db.exec(sql)) : db.exec(begin));
    await sleep(1), log(1);
    assert.equal(rival(), false);
    db.exec(end);
  }
});

test("one that is begun by hand where none has ever awaited takes no lock, until one does", async () => {
  const [begin, gotIn] = [db.prepare("BEGIN"), []];
  for (const [awaits, waitMs] of [[false, 100], [false, 30_000], [false, 30_000], [true, 100], [false, 100]]) {
    // The same calls lead here each time.
    await null;
    const stranger = awaits && Promise.resolve().then(() => (log("joined"), gotIn.push(rival(waitMs))));
    begin.run();
    if (stranger) await stranger;
    else db.prepare("SELECT * FROM log").all(), gotIn.push(rival(waitMs));
    db.exec("COMMIT");
  }
  assert.deepEqual([gotIn, column("SELECT * FROM log")], [[false, true, true, false, false], ["joined"]]);
});

test("if it awaits after all and has been overtaken, a write that would join it is refused", async () => {
  for (const awaits of [false, true]) {
    await null;
    db.exec("BEGIN");
    db.prepare("UPDATE stock SET n = n * 2").run();
    if (awaits) assert.ok(rival(30_000)), await sleep(1), assert.throws(() => log("joined"), pagefold.isBusy);
    db.exec("ROLLBACK");
  }
});

test("TypeORM keeps count of transactions that begin at once, and its subscribers can save as one ends", async () => {
  const source = await openTypeORM();
  const save = () => source.transaction((it) => it.query("INSERT INTO log VALUES (1)"));
  await Promise.all([save(), save(), save()]);
  source.subscribers.push({ afterTransactionCommit: () => tally.calls++ || save() });
  await save();
  assert.equal(column("SELECT * FROM log").length, 5);
});
