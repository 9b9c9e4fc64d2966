// npm install better-sqlite3 && node examples/shop.js target/release/libpagefold.so

// better-sqlite3 would take a URI for a local file's name, so name the database here instead.
process.env.PAGEFOLD_FILES = "shop.db=shop";
const Database = require("better-sqlite3");
new Database(":memory:").loadExtension(process.argv[2]).close();

const db = new Database("shop.db");
const visit = db.transaction((client) => {
  db.exec("CREATE TABLE IF NOT EXISTS visits(client TEXT)");
  db.prepare("INSERT INTO visits VALUES (?)").run(client);
});

for (let attempt = 1; ; attempt++) {
  try {
    visit.immediate("node");
    break;
  } catch (error) {
    // SQLITE_BUSY means that nothing was saved.
    if (error.code !== "SQLITE_BUSY" || attempt === 100) throw error;
  }
}
