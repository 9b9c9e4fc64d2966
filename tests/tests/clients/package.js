// What the package for Node promises beyond its example.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { after, beforeEach, test } = require("node:test");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "counter.db=counter", writers: "many" });
const [db, rival, hasty] = [60_000, 60_000, 100].map((timeout) => new Database("counter.db", { timeout }));
const knex = require("knex")({ client: "better-sqlite3", connection: { filename: "counter.db" }, useNullAsDefault: true });
db.exec("CREATE TABLE counter AS SELECT 0 AS n; CREATE TABLE log(line)");

const count = (on = rival) => on.prepare("SELECT n FROM counter").pluck().get();
// The rival is another program, which is no part of the attempt.
const interfere = require("node:async_hooks").AsyncResource.bind(() => rival.exec("UPDATE counter SET n = n + 10"));
let attempts;

const addOneAndLoseTwice = db.transaction(() => {
  const n = count(db);
  if (++attempts <= 2) interfere();
  db.prepare("UPDATE counter SET n = ?").run(n + 1);
});

beforeEach(() => {
  db.exec("UPDATE counter SET n = 0; DELETE FROM log");
  attempts = 0;
});
after(() => knex.destroy());

test("a handler is run until it commits", async () => {
  assert.equal(await pagefold.retry((word) => (addOneAndLoseTwice(), word))("done"), "done");
  assert.deepEqual([count(), attempts], [21, 3]);
});

test("so is one that uses Knex, which does not roll back after a busy commit", async () => {
  // Its pool starts a timer at its first use.
  await knex("counter");
  await pagefold.retry(() =>
    knex.transaction(async (transaction) => {
      const [{ n }] = await transaction("counter");
      if (++attempts <= 2) interfere();
      await transaction("counter").update({ n: n + 1 });
    }),
  )();
  assert.deepEqual([count(), attempts], [21, 3]);
});

test("a handler that has saved something keeps other writers out of its next transaction", async () => {
  await pagefold.retry(() => {
    db.prepare("INSERT INTO log VALUES ('once')").run();
    db.transaction(() => {
      assert.throws(() => hasty.exec("UPDATE counter SET n = 10"), pagefold.isBusy);
      db.exec("UPDATE counter SET n = 1");
    })();
  })();
  assert.equal(count(), 1);
});

test("a handler is not run again once it has committed, answered or said so", async () => {
  const busy = Object.assign(new Error(), { code: "SQLITE_BUSY" });
  const insert = () => db.prepare("INSERT INTO log VALUES (1) RETURNING 1").get();
  const answer = (response) => (response.headersSent = true);
  for (const effect of [insert, db.transaction(insert), pagefold.retry(insert), answer, pagefold.noteEffects]) {
    attempts = 0;
    const handler = async (response) => {
      attempts++;
      await effect(response);
      throw busy;
    };
    await assert.rejects(pagefold.retry(handler)({}), busy);
    assert.equal(attempts, 1);
  }
});

test("a handler is not run again if what it has left running writes, or goes on", async () => {
  let timer;
  const insert = () => db.prepare("INSERT INTO log VALUES (1)").run();
  for (const leave of [() => setImmediate(insert), () => (timer = setInterval(() => {}, 1))]) {
    attempts = 0;
    await assert.rejects(pagefold.retry(() => (leave(), addOneAndLoseTwice()))(), pagefold.isBusy);
    assert.equal(attempts, 1);
  }
  clearInterval(timer);
  assert.equal(rival.prepare("SELECT count(*) FROM log").pluck().get(), 1);
});

test("a write inside another request's transaction is not repeated", async () => {
  db.exec("BEGIN");
  const handler = () => {
    attempts++;
    db.exec("INSERT INTO log VALUES (1)");
    throw Object.assign(new Error(), { code: "SQLITE_BUSY" });
  };
  await assert.rejects(pagefold.retry(handler)());
  db.exec("COMMIT");
  assert.equal(attempts, 1);
});

test("an error goes to Express, which would leave a promise unhandled", async () => {
  let passedOn;
  await pagefold.retry(() => assert.fail("a bug"))({}, { headersSent: false }, (error) => (passedOn = error));
  assert.equal(passedOn.message, "a bug");
});

test("another error is not retried, and a busy one only until the timeout", async () => {
  await assert.rejects(pagefold.retry(() => (attempts++, db.exec("SELECT * FROM missing")))(), /no such table/);
  await assert.rejects(pagefold.retry(addOneAndLoseTwice, { timeout: 0 })(), pagefold.isBusy);
  assert.equal(attempts, 2);
});

test("a program that is not changed at all comes in through --require, and its writers take turns", () => {
  const program = `
    const [one, other] = [0, 1].map(() => new (require("better-sqlite3"))("counter.db", ));
    one.exec("BEGIN IMMEDIATE; UPDATE counter SET n = 7");
    other.pragma("busy_timeout = 100");
    require("assert").throws(() => other.exec("BEGIN IMMEDIATE"), /locked/);
    one.exec("COMMIT")`;
  const { PAGEFOLD_WRITERS, ...env } = process.env;
  execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", program], { env });
  assert.equal(count(), 7);
});
