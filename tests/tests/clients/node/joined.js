// A write that joins another request's transaction is told that it is saved, so that transaction must not lose a conflict. This
// tries random orders of such a write and a rival's, with each driver and each way to begin. SEED gives other orders.

const assert = require("node:assert/strict");
const { createHash } = require("node:crypto");
const { test } = require("node:test");
const { setImmediate: nextTurn } = require("node:timers/promises");
const { spawnSync } = require("node:child_process");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "joined.db=joined", writers: "many" });
const db = new Database("joined.db");
db.exec("CREATE TABLE stock AS SELECT 0 AS n; CREATE TABLE comments(text)");

/** Whether another process could commit. */
function rivalCommits(timeout = 1000) {
  const commands = [`.load ${pagefold.extension}`, ".open file:joined?vfs=pagefold", `.timeout ${timeout}`].flatMap((it) => ["-cmd", it]);
  return spawnSync("sqlite3", [...commands, ":memory:", "UPDATE stock SET n = n + 1"]).status === 0;
}

const knex = require("knex")({ client: "better-sqlite3", connection: { filename: "joined.db" }, useNullAsDefault: true });
const drivers = {
  "better-sqlite3's exec": (sql) => db.exec(sql),
  "better-sqlite3's prepare": (sql) => sql.split(";").forEach((it) => db.prepare(it)[it.includes("SELECT") ? "all" : "run"]()),
  "Knex's raw": async (sql) => {
    for (const it of sql.split(";")) await knex.raw(it);
  },
};
const builtIn = process.getBuiltinModule?.("node:sqlite");
if (builtIn) {
  const own = new builtIn.DatabaseSync("joined.db");
  drivers["node:sqlite's exec"] = (sql) => own.exec(sql);
  drivers["node:sqlite's prepare"] = (sql) => sql.split(";").forEach((it) => own.prepare(it).all());
}
const BEGINNINGS = ["BEGIN", "begin immediate", "/* traced */ BEGIN IMMEDIATE", "SELECT 1; BEGIN", "BEGIN TRANSACTION sale", "SAVEPOINT sale"];

const shuffled = (items, name) => {
  const rank = (it) => createHash("sha1").update(`${process.env.SEED} ${name} ${it}`).digest("hex");
  return items.toSorted((a, b) => rank(a).localeCompare(rank(b)));
};

for (const [driver, run] of Object.entries(drivers)) {
  test(`with ${driver}, a write that has joined a transaction is not lost to a conflict`, async () => {
    const confirmed = [];
    const succeeds = async (sql) => {
      await nextTurn();
      return (async () => run(sql))().then(() => true, (error) => (assert.ok(pagefold.isBusy(error), error), false));
    };
    for (const [round, begin] of shuffled(BEGINNINGS, driver).entries()) {
      const name = `${driver.replace("'", "")} ${round}`;
      const steps = {
        comment: async () => (await succeeds(`INSERT INTO comments VALUES ('${name}')`)) && confirmed.push(name),
        rival: rivalCommits,
        sell: () => succeeds("UPDATE stock SET n = n - 1"),
      };
      await run(`${begin}; SELECT n FROM stock`);
      // The first order is the one that is sure to hurt.
      for (const step of round ? shuffled(Object.keys(steps), name) : Object.keys(steps)) await steps[step]();
      if (!(await succeeds("COMMIT"))) await (async () => run("ROLLBACK"))().catch(() => {});
    }
    const saved = db.prepare("SELECT text FROM comments").pluck().all();
    assert.deepEqual(confirmed.filter((it) => !saved.includes(it)), []);
    assert.ok(confirmed.length > 0);
  });
}

test("the transactions that nobody can join still run beside other writers", async (context) => {
  context.after(() => knex.destroy());
  const besideRival = () => (db.prepare("SELECT count(*) FROM comments").get(), rivalCommits(60_000));
  assert.ok(db.transaction(besideRival).immediate());
  assert.ok(await knex.transaction(async (trx) => (await trx("comments").first(), rivalCommits(60_000))));
});
