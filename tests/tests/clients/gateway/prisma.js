const assert = require("node:assert/strict");
const { createClient } = require("@libsql/client");
const { PrismaLibSql } = require("@prisma/adapter-libsql");
const { PrismaClient } = require(`${process.cwd()}/generated`);
const { url, authToken, SCHEMA, crowd, retry } = require("./hotel");

async function main() {
  await createClient({ url, authToken }).executeMultiple(SCHEMA);
  const transactionOptions = { maxWait: 120_000, timeout: 120_000 };
  // The adapter runs one transaction at a time, so it takes two to conflict.
  const [one, other] = [1, 2].map(() => new PrismaClient({ adapter: new PrismaLibSql({ url, authToken }), transactionOptions }));
  const take = (db) => db.rooms.update({ where: { id: 1 }, data: { taken: { increment: 1 } } });
  const book = async (db) => db.bookings.create({ data: { room: (await take(db)).taken } });
  await crowd((_, at) => retry(() => (at % 2 ? one : other).$transaction(book)));
  await crowd(() => retry(() => one.$transaction([take(one), one.$executeRaw`INSERT INTO bookings(room) SELECT taken FROM rooms`])));
  await assert.rejects(one.$transaction([take(one), one.bookings.create({ data: { room: 1 } })]), /UNIQUE/i);
  assert.equal(await other.bookings.count(), 20);
}

main();
