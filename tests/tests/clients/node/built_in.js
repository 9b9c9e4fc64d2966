// node:sqlite, beside better-sqlite3 and alone.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { cpSync, existsSync, mkdirSync, symlinkSync, writeFileSync } = require("node:fs");
const path = require("node:path");
const sqlite = require("node:sqlite");
const { test } = require("node:test");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "shop.db=shop", writers: "many" });
const db = new sqlite.DatabaseSync("shop.db");
db.exec("CREATE TABLE visits(client TEXT)");
const visits = () => new Database("shop.db").prepare("SELECT client FROM visits").pluck().all();

test("one call loads the extension into both drivers", () => {
  db.prepare("INSERT INTO visits VALUES (?)").run("beside");
  assert.ok(db.prepare("PRAGMA pagefold_version").get());
  assert.deepEqual(visits(), ["beside"]);
});

test("a program needs no better-sqlite3", () => {
  const program = `
    const assert = require("node:assert"), { DatabaseSync } = require("node:sqlite"), pagefold = require("pagefold");
    pagefold.load();
    pagefold.lockTransactions();
    const [one, other] = [0, 1].map(() => new DatabaseSync("shop.db"));
    one.exec("BEGIN; INSERT INTO visits VALUES ('alone')");
    other.exec("PRAGMA busy_timeout = 100");
    assert.throws(() => other.exec("BEGIN; INSERT INTO visits VALUES ('other')"), pagefold.isBusy);
    assert.throws(() => one.exec("nonsense"), (error) => !pagefold.isBusy(error));
    assert.throws(() => pagefold.transaction(one, () => {}), /needs better-sqlite3/);
    one.exec("COMMIT")`;
  execFileSync(process.execPath, ["--eval", program], { env: { ...process.env, NODE_PATH: path.resolve("site") } });
  assert.deepEqual(visits(), ["beside", "alone"]);
});

test("a better-sqlite3 that only the program can find is not left to write local files", () => {
  mkdirSync("project/node_modules", { recursive: true });
  cpSync(path.dirname(require.resolve("pagefold")), "elsewhere", { recursive: true });
  symlinkSync("../../elsewhere", "project/node_modules/pagefold");
  symlinkSync(path.dirname(require.resolve("better-sqlite3/package.json")), "project/node_modules/better-sqlite3");
  const options = { cwd: "project", env: { ...process.env, NODE_PATH: "" }, stdio: "pipe" };
  assert.throws(() => execFileSync(process.execPath, ["--eval", 'require("pagefold").load()'], options), /install both in one project/);
});

test("nor is one that only an ORM can find, whether it comes before the extension or after", () => {
  mkdirSync("nested/node_modules/orm/node_modules", { recursive: true });
  cpSync(path.dirname(require.resolve("pagefold")), "nested/node_modules/pagefold", { recursive: true });
  symlinkSync(path.dirname(require.resolve("better-sqlite3/package.json")), "nested/node_modules/orm/node_modules/better-sqlite3");
  writeFileSync("nested/node_modules/orm/index.js", 'module.exports = (file) => new (require("better-sqlite3"))(file)');
  const options = { cwd: "nested", env: { ...process.env, NODE_PATH: "" }, stdio: "pipe" };
  for (const before of ["", 'require("orm")(":memory:")']) {
    const program = `${before}; require("pagefold").load(); require("orm")("shop.db").exec("INSERT INTO visits VALUES ('orm')")`;
    execFileSync(process.execPath, ["--eval", program], options);
  }
  assert.deepEqual(visits(), ["beside", "alone", "orm", "orm"]);
  assert.ok(!existsSync("nested/shop.db"));
});

test("a backup ends while its own connection goes on writing", { timeout: 120_000 }, async () => {
  db.exec("CREATE TABLE large AS WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c LIMIT 5000) SELECT randomblob(3000) FROM c");
  const progress = () => db.exec("INSERT INTO large VALUES (1)");
  writeFileSync("copy.bak", "");
  await sqlite.backup(db, "copy.bak", { rate: 10, progress });
  assert.ok(new sqlite.DatabaseSync("copy.bak").prepare("SELECT count(*) AS n FROM large").get().n >= 5000);
});

test("a connection that has no busy timeout of its own waits its turn", () => {
  const wait = (options) => new sqlite.DatabaseSync("shop.db", options).prepare("PRAGMA busy_timeout").get().timeout;
  assert.deepEqual([wait({}), wait({ timeout: 100 })], [30_000, 100]);
});

test("under the permission model, where it can't load the extension, it writes no local file", () => {
  const program = `
    const assert = require("node:assert"), { DatabaseSync } = require("node:sqlite");
    require("pagefold").load({ files: "guarded.db=guarded" });
    new DatabaseSync(":memory:").exec("CREATE TABLE t(a)");
    assert.throws(() => new DatabaseSync("guarded.db").exec("CREATE TABLE t(a)"), /would write a local file/)`;
  const rights = ["--permission", "--allow-fs-read=*", "--allow-fs-write=*", "--allow-addons"];
  execFileSync(process.execPath, [...rights, "--eval", program], { stdio: "pipe" });
});
