// A function that is not declared repeatable runs once, under the lock, so it may use its inputs up.

const assert = require("node:assert/strict");
const { Readable } = require("node:stream");
const { text } = require("node:stream/consumers");
const { test } = require("node:test");
const { setTimeout: sleep } = require("node:timers/promises");
const pagefold = require("pagefold");
const { assertSoldOnce, column, connect, db, gate, log, openKnex, sell, sellThroughKnex, tally } = require("./shop");

function withKnex(name, body) {
  test(name, async (t) => {
    const both = [openKnex(), openKnex()];
    t.after(() => Promise.all(both.map((it) => it.destroy())));
    await body(...both);
  });
}

test("no rival gets in, so it is called once", async () => {
  const cart = ["hat"];
  await pagefold.transaction(db, () => (log(cart.pop()), sell()));
  assertSoldOnce();
  assert.deepEqual(column("SELECT * FROM log"), ["hat"]);
});

for (const [kind, body] of [["stream", Readable.from(["ann"])], ["web stream", new Response("ann").body]]) {
  withKnex(`so is one for Knex that reads a ${kind}`, async (knex) => {
    await pagefold.transaction(knex, async (trx) => (await trx("log").insert({ line: await text(body) }), sellThroughKnex(trx)));
    assertSoldOnce();
    assert.deepEqual(column("SELECT * FROM log"), ["ann"]);
  });
}

withKnex("its own writes on other connections do not wait for it", async (knex, second) => {
  await pagefold.transaction(db, () => (db.exec("UPDATE stock SET n = n - 1"), log(1, connect(2500))));
  for (const write of [() => log(2, connect(2500)), () => second("log").insert({ line: 3 }), () => pagefold.transaction(db, () => log(4))]) {
    await pagefold.transaction(knex, async (trx) => (await trx("stock").decrement("n"), write()));
  }
  assert.deepEqual([column("SELECT * FROM log"), column("SELECT n FROM stock")], [[1, 2, 3, 4], [96]]);
});

test("if it then loses it is busy, and is not called again", async () => {
  tally.expectedLosses = 1;
  await assert.rejects(pagefold.transaction(db, () => (log(1, connect()), sell())), pagefold.isBusy);
  assert.deepEqual([tally.calls, column("SELECT n FROM stock")], [1, [50]]);
});

test("after an effect it keeps the lock", async () => {
  await pagefold.transaction(db, () => (pagefold.noteEffects(), assert.throws(() => log(1, connect(100)), pagefold.isBusy), sell()));
  assertSoldOnce();
});

withKnex("other requests await one that awaits, and leave it the lock", async (knex, second) => {
  const begun = gate();
  const sale = pagefold.transaction(knex, async (trx) => (begun.open(), await sleep(50), sellThroughKnex(trx)));
  await begun;
  const copy = "INSERT INTO log SELECT n FROM stock";
  await Promise.all([sale, second.raw(copy), second.transaction((trx) => trx.raw(copy)), pagefold.transaction(db, () => db.exec(copy))]);
  assertSoldOnce();
  assert.deepEqual(column("SELECT * FROM log"), [99, 99, 99]);
});

withKnex("functions on several connections take turns, repeatable or not", async (...both) => {
  let [running, most] = [0, 0];
  const work = async (trx) => ((most = Math.max(most, ++running)), await sleep(5), await trx("stock").decrement("n"), running--);
  await Promise.all([true, true, false, true, true, false].map((repeatable, at) => pagefold.transaction(both[at % 2], work, { repeatable })));
  assert.deepEqual([most, column("SELECT n FROM stock")], [1, [94]]);
});
