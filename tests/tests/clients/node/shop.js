// What the tests of the Node package share: one database, and a rival in another process.

const assert = require("node:assert/strict");
const { spawnSync } = require("node:child_process");
const { beforeEach } = require("node:test");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "shop.db=shop,ledger.db=ledger", writers: process.env.PAGEFOLD_WRITERS ?? "many" });
const connect = (timeout = 30_000) => new Database("shop.db", { timeout });
const [db, onlooker] = [connect(), connect()];
db.exec(`
  CREATE TABLE IF NOT EXISTS stock(id INTEGER PRIMARY KEY, n); CREATE TABLE IF NOT EXISTS log(line);
  CREATE TABLE IF NOT EXISTS sales(id INTEGER PRIMARY KEY, buyer)`);

const HALVE = "BEGIN IMMEDIATE; UPDATE stock SET n = n / 2; INSERT INTO sales(buyer) VALUES ('rival'); COMMIT";
const tally = { calls: 0, losses: 0, expectedLosses: 0 };

beforeEach(() => {
  db.exec("DELETE FROM log; DELETE FROM sales; REPLACE INTO stock VALUES (1, 100)");
  Object.assign(tally, { calls: 0, losses: 0, expectedLosses: 0 });
});

// Whether another process could commit.
function rival(waitMs = 100, tries = 9) {
  const words = [`.load ${pagefold.extension}`, ".open file:shop?vfs=pagefold", `.timeout ${waitMs}`, HALVE];
  const { status, stderr } = spawnSync("sqlite3", [":memory:", ...words], { env: { ...process.env, PAGEFOLD_FILES: "" } });
  assert.ok(status === 0 || /locked/.test(stderr), String(stderr));
  // It may have counted on an id that our open transaction has taken.
  return status === 0 || (waitMs > 100 && tries > 1 && rival(waitMs, tries - 1));
}

// The first call lets the rival try, and so does each that is expected to lose.
function race() {
  const isToLose = ++tally.calls <= tally.expectedLosses;
  if (isToLose || !tally.expectedLosses) tally.losses += rival(isToLose ? 30_000 : 100);
}

function declareAllRepeatable() {
  const { transaction } = pagefold;
  pagefold.transaction = (source, work, options) => transaction(source, work, { repeatable: true, ...options });
}

const column = (sql) => onlooker.prepare(sql).pluck().all();

function sell(on = db) {
  const n = on.prepare("SELECT n FROM stock").pluck().get();
  race();
  on.prepare("UPDATE stock SET n = ?").run(n - 1);
  on.prepare("INSERT INTO sales(buyer) VALUES ('me')").run();
}

// The rival has got in as often as expected, and then one sale of ours.
function assertSoldOnce() {
  const losses = tally.expectedLosses;
  assert.deepEqual([tally.calls, tally.losses], [losses + 1, losses]);
  assert.deepEqual(column("SELECT n FROM stock"), [(100 >> losses) - 1]);
  assert.deepEqual(column("SELECT buyer FROM sales ORDER BY id"), [...Array(losses).fill("rival"), "me"]);
}

// A transaction that stays open while `work` awaits.
async function byHand(work, on = db) {
  on.exec("BEGIN");
  try {
    await work();
    on.exec("COMMIT");
  } finally {
    if (on.inTransaction) on.exec("ROLLBACK");
  }
}

// A promise with a method that fulfils it.
function gate() {
  let open;
  return Object.assign(new Promise((resolve) => (open = resolve)), { open });
}

const log = (line, on = db) => on.prepare("INSERT INTO log VALUES (?)").run(line);
const openKnex = () => require("knex")({ client: "better-sqlite3", connection: { filename: "shop.db" }, useNullAsDefault: true });

function openTypeORM({ joins = false } = {}) {
  const { DataSource, EntitySchema } = require("typeorm");
  const columns = { id: { type: Number, primary: true, generated: true }, buyer: { type: String } };
  const entities = [new EntitySchema({ name: "sales", columns })];
  const source = new DataSource({ type: "better-sqlite3", database: "shop.db", entities });
  if (joins) pagefold.joinTransactions(source);
  return source.initialize();
}

async function sellThroughKnex(trx) {
  const { n } = await trx("stock").first();
  race();
  await trx("stock").update({ n: n - 1 });
  await trx("sales").insert({ buyer: "me" });
}

module.exports = { assertSoldOnce, byHand, column, connect, db, declareAllRepeatable, gate, log, openKnex, openTypeORM, race, rival, sell, sellThroughKnex, tally };
