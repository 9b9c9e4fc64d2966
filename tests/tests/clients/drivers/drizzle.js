// Drizzle's `get` takes the first row and resets the statement, and better-sqlite3 ignores what that returns.

const { addRace, book } = require("./hotel");
const Database = require("better-sqlite3");
const { sql } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/better-sqlite3");
const { integer, sqliteTable, text } = require("drizzle-orm/sqlite-core");

const db = drizzle(addRace(new Database("hotel.db")));
const bookings = sqliteTable("bookings", { id: integer("id").primaryKey(), guest: text("guest") });
const insert = (on, guest) => on.insert(bookings).values({ guest: sql`race(${guest}, (SELECT taken FROM rooms))` });

book({
  run: (guest) => insert(db, guest).run().lastInsertRowid,
  get: (guest) => insert(db, guest).returning().get().id,
  all: (guest) => insert(db, guest).returning().all()[0].id,
  transaction: (guest) =>
    db.transaction((transaction) => {
      transaction.run(sql`UPDATE rooms SET taken = taken + 1`);
      return insert(transaction, guest).returning().get().id;
    }),
});
