// What the programs for Node share. ../drivers.rs says what they must print.

const Database = require("better-sqlite3");

const [extension, writer, rounds] = process.argv.slice(2);
new Database(":memory:").loadExtension(extension).close();

const rival = new Database("hotel.db", { timeout: 100 });
let rivalsGuest = null;

function race(guest) {
  const name = rivalsGuest;
  rivalsGuest = null;
  if (name) {
    try {
      rival.exec(`BEGIN DEFERRED; UPDATE rooms SET taken = taken + 1; INSERT INTO bookings(guest) VALUES ('${name}'); COMMIT`);
      console.log("-", name);
    } catch {
      if (rival.inTransaction) rival.exec("ROLLBACK");
    }
  }
  return guest;
}

exports.addRace = (connection) => connection.function("race", (guest, _taken) => race(guest));

// A habit books one guest, and returns the booking's id if it learns that.
exports.book = async (habits) => {
  for (const [name, habit] of Object.entries(habits)) {
    for (let round = 0; round < rounds; round++) {
      const guest = `${writer}-${name}-${round}`;
      rivalsGuest = round === 0 ? `${guest}-rival` : null;
      try {
        console.log(String((await habit(guest)) ?? "-"), guest);
      } catch (error) {
        if (!(error.cause ?? error).code?.startsWith("SQLITE_")) throw error;
        console.error(guest, error.message);
      }
    }
  }
};
