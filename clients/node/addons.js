// An addon that brings its own SQLite would write the listed files locally. So another copy of better-sqlite3, as npm gives an ORM
// whose range differs from the program's, gets the extension too. Any other such addon is refused as it loads.

const { existsSync } = require("node:fs");
const { createRequire } = require("node:module");
const path = require("node:path");

// `query_engine` is that of Prisma before release 7.
const HAS_SQLITE = /(sqlite|libsql|turso|query_engine).*\.node$/;

/**
 * The folder of the better-sqlite3 that an addon belongs to, if any.
 * @param {string} file
 */
function packageOf(file) {
  for (let folder = path.dirname(file); folder !== path.dirname(folder); folder = path.dirname(folder)) {
    const manifest = path.join(folder, "package.json");
    if (existsSync(manifest)) return createRequire(file)(manifest).name === "better-sqlite3" ? folder : undefined;
  }
}

/**
 * @param {string} extension
 * @param {object[]} served Connections of the drivers that have it.
 */
function watchAddons(extension, served) {
  const natives = served.flatMap((db) => Object.getOwnPropertySymbols(db).map((key) => Reflect.get(db, key)));
  /**
   * @param {string} file
   * @param {any} addon
   */
  const serve = (file, addon) => {
    if (!HAS_SQLITE.test(file.replace(/.*\/node_modules\//, ""))) return;
    if (typeof addon?.Database === "function" && natives.some((it) => it instanceof addon.Database)) return;
    const folder = packageOf(file);
    if (!folder) throw new Error(`${file} has a SQLite that would write local files; use better-sqlite3 or node:sqlite, or @libsql/client/web for a gateway`);
    new (createRequire(file)(folder))(":memory:", { nativeBinding: addon }).loadExtension(extension, "sqlite3_pagefold_init").close();
  };
  Object.entries(require.cache).forEach(([file, it]) => serve(file, it?.exports));
  const { dlopen } = process;
  process.dlopen = (...given) => {
    dlopen(...given);
    serve(given[1], Reflect.get(given[0], "exports"));
  };
}

module.exports = { watchAddons };
