// Loading the package and the extension.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { once } = require("node:events");
const { cpSync, writeFileSync } = require("node:fs");
const path = require("node:path");
const { beforeEach, test } = require("node:test");
const { Worker } = require("node:worker_threads");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "counter.db=counter", writers: "many" });
const db = new Database("counter.db");
db.exec("CREATE TABLE counter AS SELECT 0 AS n");
const count = () => db.prepare("SELECT n FROM counter").pluck().get();

beforeEach(() => db.exec("UPDATE counter SET n = 0"));

test("the package and the driver can be loaded afresh, as Jest does for each file", () => {
  const program = `(async () => {
    for (const _ of [1, 2]) {
      const pagefold = require("pagefold");
      pagefold.load();
      const db = new (require("better-sqlite3"))("counter.db");
      const add = db.transaction(() => db.prepare("UPDATE counter SET n = n + 1").run());
      await pagefold.retry(add)(), await pagefold.transaction(db, add);
      db.close();
      for (const path in require.cache) if (path.endsWith(".js")) delete require.cache[path];
    }
  })()`;
  execFileSync(process.execPath, ["--eval", program], { stdio: "pipe" });
  assert.equal(count(), 4);
});

test("a module can import each name", async () => {
  const names = Object.keys(await import(require.resolve("pagefold")));
  assert.deepEqual(Object.keys(pagefold).filter((it) => !names.includes(it)), []);
});

test("load throws if its settings can't take effect, so that no file is written locally", async () => {
  const inWorker = (files) => {
    const program = `
      require("pagefold").load({ files: "${files}" });
      new (require("better-sqlite3"))("counter.db").exec("UPDATE counter SET n = n + 1")`;
    return once(new Worker(program, { eval: true }), "exit");
  };
  assert.throws(() => pagefold.load({ files: "other.db=other" }), /loaded already/);
  await assert.rejects(inWorker("other.db=other"), /main thread/);
  pagefold.load();
  await inWorker("counter.db=counter");
  assert.equal(count(), 1);
});

test("workers may come and go in a process that uses the driver nowhere else", () => {
  const worker = `require("pagefold").load(); new (require("better-sqlite3"))("counter.db").exec("UPDATE counter SET n = n + 1").close()`;
  // The buffers have the driver's library come back at another address, if Node has unloaded it.
  const program = `(async (kept = []) => {
    while (kept.length < 6) {
      await require("node:events").once(new (require("node:worker_threads").Worker)(${JSON.stringify(worker)}, { eval: true }), "exit");
      kept.push(Buffer.alloc(3e6, 1));
    }
  })()`;
  execFileSync(process.execPath, ["--eval", program]);
  assert.equal(count(), 6);
});

test("so it does if process.env is a copy, unless the process has those settings", () => {
  const run = (env, copy = "{ ...process.env }") => {
    const program = `
      process.env = ${copy};
      require("pagefold").load({ files: "counter.db=counter" });
      new (require("better-sqlite3"))("counter.db", { timeout: 60000 }).exec("UPDATE counter SET n = n + 1")`;
    execFileSync(process.execPath, ["--eval", program], { env: { ...process.env, ...env }, stdio: "pipe" });
  };
  assert.throws(() => run({ PAGEFOLD_FILES: "" }), /is a copy/);
  run({});
  assert.equal(count(), 1);
  const asInJest = "new Proxy({ ...process.env }, { set: (it, key, value) => Reflect.set(it, key, String(value)) })";
  assert.throws(() => run({ PAGEFOLD_FILES: "" }, asInJest), /is a copy/);
  run({}, asInJest);
  assert.equal(count(), 2);
});

test("a program that is not changed at all comes in through --require, and its writers take turns", () => {
  const program = `
    const [one, other] = [0, 1].map(() => new (require("better-sqlite3"))("counter.db"));
    one.exec("BEGIN IMMEDIATE; UPDATE counter SET n = 7");
    other.pragma("busy_timeout = 100");
    require("assert").throws(() => other.exec("BEGIN IMMEDIATE"), /locked/);
    one.exec("COMMIT")`;
  const env = { ...process.env, PAGEFOLD_WRITERS: undefined };
  execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", program], { env });
  assert.equal(count(), 7);
});

test("an ORM's own copy of the driver gets the extension, and any other addon with a SQLite is refused", () => {
  const original = path.dirname(require.resolve("better-sqlite3/package.json"));
  const filter = (file) => !/\/(deps|obj[^/]*|[^/]*\.a)$/.test(file);
  for (const name of ["better-sqlite3", "other-sqlite"]) cpSync(original, `orm/node_modules/${name}`, { recursive: true, filter });
  writeFileSync("orm/node_modules/other-sqlite/package.json", JSON.stringify({ name: "other-sqlite", main: "lib/index.js" }));
  const run = (name, before) => {
    const program = `
      const open = (file) => new (require("./orm/node_modules/${name}"))(file);
      ${before}; require("pagefold").load(); open("counter.db").exec("UPDATE counter SET n = n + 1")`;
    execFileSync(process.execPath, ["--eval", program], { stdio: "pipe" });
  };
  for (const before of ["", 'open(":memory:")']) {
    run("better-sqlite3", before);
    assert.throws(() => run("other-sqlite", before), /would write local files/);
  }
  assert.equal(count(), 2);
});
