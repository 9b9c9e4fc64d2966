// TypeORM counts its transactions itself, and stops committing for good if its ROLLBACK fails.

const assert = require("node:assert");
const Database = require("better-sqlite3");
const { DataSource } = require("typeorm");

new Database(":memory:").loadExtension(process.argv[2]).close();
const rival = new Database("hotel.db");
const TAKE = "UPDATE rooms SET taken = 1 * taken + 1";

(async () => {
  const db = await new DataSource({ type: "better-sqlite3", database: "hotel.db" }).initialize();
  const lose = async (manager) => {
    await manager.query(TAKE);
    rival.exec(TAKE);
  };
  // Another request's query and write come between the lost COMMIT and the ROLLBACK.
  const refusals = [];
  const write = () => db.query(TAKE).catch((error) => refusals.push(error.code));
  db.subscribers.push({ beforeTransactionRollback: () => db.query("SELECT * FROM rooms").catch(write) });
  await assert.rejects(db.transaction(lose), { code: "SQLITE_BUSY" });
  assert.deepStrictEqual(refusals, ["SQLITE_ABORT_ROLLBACK"]);
  await db.query(TAKE);
  assert.strictEqual(rival.prepare("SELECT taken FROM rooms").pluck().get(), 2);
  await assert.rejects(db.transaction(() => Promise.reject(new Error("not valid"))));
  await db.transaction((manager) => manager.query("INSERT INTO bookings(guest) VALUES ('Ann')"));
})();
