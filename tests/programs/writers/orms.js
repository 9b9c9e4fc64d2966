// Books seats through an ORM, as its guide shows. ../workers.py says what a writer must do.

const fs = require("node:fs");
const [orm, begin, writer, rounds] = process.argv.slice(2);

const orms = {
  async drizzle() {
    const { integer, sqliteTable, text } = require("drizzle-orm/sqlite-core");
    const db = require("drizzle-orm/better-sqlite3").drizzle("app.db");
    const halls = sqliteTable("halls", { id: integer().primaryKey(), taken: integer() });
    const bookings = sqliteTable("bookings", { id: integer().primaryKey(), guest: text(), seat: integer() });
    return (guest) =>
      db.transaction(
        (transaction) => {
          const seat = transaction.select().from(halls).get().taken + 1;
          transaction.update(halls).set({ taken: seat }).run();
          transaction.insert(bookings).values({ guest, seat }).returning().get();
        },
        { behavior: begin },
      );
  },

  // It can only send a plain BEGIN.
  async typeorm() {
    const { DataSource, EntitySchema } = require("typeorm");
    const [id, number] = [{ type: Number, primary: true, generated: true }, { type: Number }];
    const entities = [
      new EntitySchema({ name: "halls", columns: { id, taken: number } }),
      new EntitySchema({ name: "bookings", columns: { id, guest: { type: String }, seat: number } }),
    ];
    const db = await new DataSource({ type: "better-sqlite3", database: "app.db", entities }).initialize();
    return (guest) =>
      db.transaction(async (manager) => {
        const hall = await manager.findOneByOrFail("halls", { id: 1 });
        await manager.save("bookings", { guest, seat: ++hall.taken });
        await manager.save("halls", hall);
      });
  },

  async sequelize() {
    const { DataTypes, Sequelize } = require("sequelize");
    const options = { transactionType: begin.toUpperCase(), define: { timestamps: false }, logging: false };
    const db = new Sequelize({ dialect: "sqlite", storage: "app.db", ...options });
    const Hall = db.define("hall", { taken: DataTypes.INTEGER });
    const Booking = db.define("booking", { guest: DataTypes.TEXT, seat: DataTypes.INTEGER });
    return (guest) =>
      db.transaction(async (transaction) => {
        const hall = await Hall.findByPk(1, { transaction });
        await hall.update({ taken: hall.taken + 1 }, { transaction });
        await Booking.create({ guest, seat: hall.taken }, { transaction });
      });
  },
};

async function write() {
  const book = await orms[orm]();
  const say = (line) => fs.writeSync(1, `${line}\n`);
  console.log = console.error;
  say("ready");
  fs.readFileSync(0);
  for (let round = 0; round < rounds; round++) {
    const guest = `new-${writer}-${round}`;
    try {
      await book(guest);
      say(`done ${guest}`);
    } catch (error) {
      say(`failed ${error.message.split("\n")[0]}`);
    }
  }
}

if (writer === "make") {
  new (require("better-sqlite3"))("app.db").exec(`
    CREATE TABLE halls(id INTEGER PRIMARY KEY AUTOINCREMENT, taken INTEGER);
    CREATE TABLE bookings(id INTEGER PRIMARY KEY AUTOINCREMENT, guest TEXT, seat INTEGER);
    INSERT INTO halls VALUES (1, 0)`).close();
} else {
  write();
}
