// `transaction(fn)` waits outside SQLite for a database that is stuck. The argument is its server's process id.

const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

async function main() {
  pagefold.load({ files: "shop.db=shop" });
  const db = new Database("shop.db", { timeout: 2000 });
  db.exec("CREATE TABLE t(x)");
  process.kill(Number(process.argv[2]), "SIGSTOP");
  await sleep(200);
  const calls = Array.from({ length: 100 }, () => pagefold.transaction(db, () => db.exec("INSERT INTO t VALUES (1)"), { timeout: 60_000 }));
  // Were each call to wait out its busy timeout, their time would be over before these had had their turns.
  for (let turn = 0; turn < 50; turn++) await sleep(20);
  process.kill(Number(process.argv[2]), "SIGCONT");
  await Promise.all(calls);
  assert.equal(db.prepare("SELECT count(*) FROM t").pluck().get(), 100);
  assert.equal(db.pragma("busy_timeout", { simple: true }), 2000);
}

main();
