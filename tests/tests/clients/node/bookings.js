// Node's drivers, for the cases of ../bookings.rs.

const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "*.db=*", writers: "many" });
const [driver, ...guests] = process.argv.slice(2);
const billing = new Database("billing.db", { timeout: 30_000 });
const charge = (guest) => billing.prepare("INSERT INTO charges VALUES (?)").run(guest);
const steps = (guest) => [`INSERT INTO bookings SELECT '${guest}', taken FROM rooms`, "UPDATE rooms SET taken = 1 * taken + 1"];
const CLEAN = "UPDATE rooms SET cleaned = taken";
const DECLINED = new Error("declined");
const raise = (error) => {
  throw error;
};
const unlessDeclined = (error) => error === DECLINED || raise(error);
const repeatably = (source, work, options) => pagefold.transaction(source, work, { repeatable: true, ...options });
const inOrder = async (run, guest) => {
  for (const sql of steps(guest)) await run(sql);
};

function bare(db) {
  const book = (guest) => steps(guest).forEach((sql) => db.exec(sql));
  return {
    once: (guest, left = [guest]) => pagefold.transaction(db, () => book(left.pop())),
    function: (guest) => repeatably(db, () => book(guest)),
    nested: (guest) =>
      repeatably(db, () => {
        db.transaction(book)(guest);
        try {
          db.transaction(() => (book(guest), raise(DECLINED)))();
        } catch (error) {
          unlessDeclined(error);
        }
      }),
    charged: (guest) => repeatably(db, () => (charge(guest), book(guest))),
    block: db.transaction(book),
    handle(guest) {
      try {
        db.exec("BEGIN"), book(guest), db.exec("COMMIT");
      } finally {
        if (db.inTransaction) db.exec("ROLLBACK");
      }
    },
    hook: (guest) => (db.transaction(book)(guest), repeatably(db, () => db.exec(CLEAN), { timeout: 0 }).catch(() => {})),
  };
}

const DRIVERS = {
  better_sqlite3: () => bare(new Database("hotel.db")),
  knex() {
    const knex = require("knex")({ client: "better-sqlite3", connection: { filename: "hotel.db" }, useNullAsDefault: true });
    const book = (trx, guest) => inOrder((sql) => trx.raw(sql), guest);
    return {
      once: (guest, left = [guest]) => pagefold.transaction(knex, (trx) => book(trx, left.pop())),
      function: (guest) => repeatably(knex, (trx) => book(trx, guest)),
      nested: (guest) =>
        repeatably(knex, async (trx) => {
          await trx.transaction((inner) => book(inner, guest));
          await trx.transaction((inner) => book(inner, guest).then(() => raise(DECLINED))).catch(unlessDeclined);
        }),
      charged: (guest) => repeatably(knex, (trx) => (charge(guest), book(trx, guest))),
      block: (guest) => knex.transaction((trx) => book(trx, guest)),
      async handle(guest) {
        const trx = await knex.transaction();
        await book(trx, guest).then(trx.commit, (error) => trx.rollback().then(() => raise(error)));
      },
      hook: (guest) => knex.transaction((trx) => book(trx, guest)).then(() => knex.transaction((trx) => trx.raw(CLEAN)).catch(() => {})),
      close: () => knex.destroy(),
    };
  },
  async typeorm() {
    const source = await new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "hotel.db" }).initialize();
    const book = (on, guest) => inOrder((sql) => on.query(sql), guest);
    const block = (guest) => source.transaction((manager) => book(manager, guest));
    return {
      ...bare(source.driver.databaseConnection),
      block,
      async handle(guest) {
        const runner = source.createQueryRunner();
        await runner.startTransaction();
        await book(runner, guest)
          .then(() => runner.commitTransaction())
          .catch((error) => runner.rollbackTransaction().then(() => raise(error)));
      },
      hook(guest) {
        const db = source.driver.databaseConnection;
        source.subscribers.push({ afterTransactionCommit: db.transaction(() => void db.exec(CLEAN)) });
        return block(guest).finally(() => source.subscribers.pop());
      },
    };
  },
};

function outcome(error) {
  if (error.code === "PAGEFOLD_ALREADY_SAVED") return "saved";
  return pagefold.isBusy(error) ? "busy" : error.code === "SQLITE_IOERR_FSYNC" ? "unknown" : raise(error);
}

(async () => {
  const cases = await DRIVERS[driver]();
  for (const guest of guests) console.log(await Promise.resolve(guest).then(cases[guest.split("-")[0]]).then(() => "saved", outcome), guest);
  await cases.close?.();
})();
