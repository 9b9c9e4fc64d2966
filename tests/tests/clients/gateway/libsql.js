const assert = require("node:assert/strict");
const { createClient } = require("@libsql/client");
const { sql } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/libsql");
const { integer, sqliteTable } = require("drizzle-orm/sqlite-core");
const { url, authToken, SCHEMA, crowd, retry } = require("./hotel");

const TAKE = "UPDATE rooms SET taken = taken + 1";
const BOOK = "INSERT INTO bookings(room) SELECT taken FROM rooms";

async function plain() {
  const client = createClient({ url, authToken, intMode: "bigint" });
  await client.executeMultiple(SCHEMA);
  await crowd(() => client.batch([TAKE, BOOK], "write"));
  await crowd(() =>
    retry(async () => {
      const transaction = await client.transaction("write");
      try {
        const room = (await transaction.execute("SELECT taken FROM rooms")).rows[0].taken + 1n;
        await transaction.execute({ sql: "UPDATE rooms SET taken = :room", args: { room } });
        const booked = await transaction.execute({ sql: "INSERT INTO bookings(room) VALUES (?)", args: [room] });
        await transaction.commit();
        assert.deepEqual([booked.rowsAffected, booked.lastInsertRowid], [1, room]);
      } finally {
        transaction.close();
      }
    }),
  );
  await assert.rejects(client.batch([TAKE, BOOK, BOOK], "write"), { code: "SQLITE_CONSTRAINT" });
  await assert.rejects(client.batch([TAKE], "read"), { code: "SQLITE_READONLY" });
  await client.migrate(["CREATE TABLE notes(room REFERENCES rooms)", "INSERT INTO notes VALUES (7)"]);

  const values = [2n ** 63n - 1n, 0.1, "a\0é\udcff", new Uint8Array([0, 255]).buffer, null];
  assert.deepEqual(Array.from((await client.execute("SELECT ?, ?, ?, ?, ?", values)).rows[0]), values);
  await assert.rejects(createClient({ url }).execute("SELECT 1"), { code: "BAD_TOKEN" });
  await assert.rejects(createClient({ url: url.replace("https", "wss"), authToken }).execute("SELECT 1"), /501/);

  // Once a limit has ended a transaction, the client must not go on without it.
  const stopped = await client.transaction("write");
  await assert.rejects(stopped.execute("VALUES (zeroblob(15e6), zeroblob(15e6))"), { code: "TOO_LARGE" });
  await assert.rejects(stopped.execute(TAKE), { code: "STREAM_EXPIRED" });
}

async function throughDrizzle() {
  const db = drizzle({ connection: { url, authToken } });
  const rooms = sqliteTable("rooms", { id: integer().primaryKey(), taken: integer() });
  const bookings = sqliteTable("bookings", { id: integer().primaryKey(), room: integer() });
  await crowd(() =>
    db.batch([
      db.update(rooms).set({ taken: sql`taken + 1` }),
      db.insert(bookings).values({ room: sql`(SELECT taken FROM rooms)` }),
    ]),
  );
  await crowd(() =>
    retry(() =>
      db.transaction(async (transaction) => {
        const [{ taken }] = await transaction.select().from(rooms);
        await transaction.update(rooms).set({ taken: taken + 1 });
        await transaction.transaction((inner) => inner.insert(bookings).values({ room: taken + 1 }).returning());
      }),
    ),
  );
  const undone = db.transaction(async (transaction) => {
    await transaction.delete(bookings);
    transaction.rollback();
  });
  await assert.rejects(undone, /Rollback/);
}

plain().then(throughDrizzle);
