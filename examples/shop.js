// npm install better-sqlite3 target/packages/pagefold-*.tgz && node examples/shop.js

const Database = require("better-sqlite3");
const pagefold = require("pagefold");

// better-sqlite3 would take a URI for a local file's name, so name the database here instead.
pagefold.load({ files: "shop.db=shop", writers: "many" });

const db = new Database("shop.db");

// It is called once, and can't lose a conflict.
pagefold.transaction(db, () => {
  db.exec("CREATE TABLE IF NOT EXISTS visits(client TEXT)");
  db.prepare("INSERT INTO visits VALUES (?)").run("node");
});
