// What the clients' scripts share.

const [url, authToken] = process.argv.slice(2);

const SCHEMA = `
  CREATE TABLE rooms(id INTEGER PRIMARY KEY, taken INT NOT NULL);
  INSERT INTO rooms VALUES (1, 0);
  CREATE TABLE bookings(id INTEGER PRIMARY KEY, room INT NOT NULL UNIQUE)`;

/** Ten at once. */
const crowd = (book) => Promise.all(Array.from({ length: 10 }, book));

/** A transaction of several requests may lose, unlike a batch. */
async function retry(attempt) {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (!/SQLITE_BUSY/.test(`${error.message} ${error.cause?.message}`)) throw error;
    }
  }
}

module.exports = { url, authToken, SCHEMA, crowd, retry };
