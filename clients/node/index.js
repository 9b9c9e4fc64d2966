// Pagefold for better-sqlite3, and the ORMs on top of it. index.d.ts describes each function.

const path = require("node:path");
const Database = require("better-sqlite3");
const { isBusy, noteEffects, retry } = require("./retry");

const extension = path.join(__dirname, "libpagefold.so");

function load({ files, writers } = {}) {
  if (files) process.env.PAGEFOLD_FILES = files;
  if (writers) process.env.PAGEFOLD_WRITERS = writers;
  // better-sqlite3 takes a URI for a local file's name, so nothing else would reach Pagefold.
  if (!process.env.PAGEFOLD_FILES) {
    throw new Error("tell Pagefold which files it stands in for, as with PAGEFOLD_FILES=app.db=shop");
  }
  new Database(":memory:").loadExtension(extension).close();
}

module.exports = { extension, isBusy, load, noteEffects, retry };
