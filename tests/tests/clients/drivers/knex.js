// Knex keeps one connection in its pool, and sends no ROLLBACK after a COMMIT that failed.

const { addRace, book } = require("./hotel");

const knex = require("knex")({
  client: "better-sqlite3",
  connection: { filename: "hotel.db" },
  useNullAsDefault: true,
  pool: { afterCreate: (connection, done) => done(null, addRace(connection)) },
  log: { warn: console.error, error: console.error },
});

const booking = (guest) => ({ guest: knex.raw("race(?, (SELECT taken FROM rooms))", [guest]) });
const insert = async (guest) => (await knex("bookings").insert(booking(guest)))[0];

book({
  insert,
  returning: async (guest) => (await knex("bookings").insert(booking(guest)).returning("id"))[0].id,
  transaction: (guest) =>
    knex.transaction(async (transaction) => {
      await transaction("rooms").increment("taken");
      return (await transaction("bookings").insert(booking(guest)))[0];
    }),
  async handle(guest) {
    const transaction = await knex.transaction();
    const book = () => transaction("bookings").insert(booking(guest));
    const [id] = await transaction("rooms").increment("taken").then(book).catch((error) => transaction.rollback().then(() => Promise.reject(error)));
    await transaction.commit();
    return id;
  },
  insertAfterwards: insert,
}).finally(() => knex.destroy());
