// Finding the extension, and loading it into each SQLite that this process may use.

const { existsSync, readFileSync, statSync } = require("node:fs");
const path = require("node:path");
const { isProxy } = require("node:util").types;
const { isMainThread } = require("node:worker_threads");
const { watchAddons } = require("./addons");
const { builtInSqlite, watchBuiltIn } = require("./builtin");
const { noteLocking } = require("./naming");

/** @typedef {{ loadExtension(path: string, entry?: string): unknown, close(): unknown }} Loader */

const NATIVE_PACKAGE = `pagefold-${process.platform}-${process.arch}`;

const MISSING =
  `Pagefold's extension is not installed. It is in the package ${NATIVE_PACKAGE}, and needs Linux with glibc. To develop on local ` +
  "files, set PAGEFOLD_LOCAL to a folder. To reach a cluster from here, use `pagefold gateway` with @libsql/client";

/**
 * @param {string} name
 * @param {{ paths: string[] }} [from]
 */
function find(name, from) {
  try {
    return require.resolve(name, from);
  } catch {
    return undefined;
  }
}

// An installation from a git URL builds its own.
const own = path.join(__dirname, "libpagefold.so");
const extension = existsSync(own) ? own : (find(`${NATIVE_PACKAGE}/libpagefold.so`) ?? own);

const hasBetterSqlite3 = Boolean(find("better-sqlite3"));

let [hasWarned, isWatching] = [false, false];

// Gains a way to run a program where the extension can't load. It is off because what is written there reaches no other machine.
// Set it on a developer's machine only. See journal/packages-everywhere.md.
function isLocal() {
  const { PAGEFOLD_LOCAL, PAGEFOLD_URL } = process.env;
  if (!PAGEFOLD_LOCAL) return false;
  if (PAGEFOLD_URL) throw new Error("PAGEFOLD_LOCAL asks for local files, but PAGEFOLD_URL names a cluster; unset one of them");
  if (!statSync(PAGEFOLD_LOCAL, { throwIfNoEntry: false })?.isDirectory()) {
    throw new Error(`PAGEFOLD_LOCAL must name the folder for local files, and "${PAGEFOLD_LOCAL}" is no folder`);
  }
  if (!hasWarned) process.emitWarning("PAGEFOLD_LOCAL is set, so databases are local files", { code: "PAGEFOLD_LOCAL" });
  return (hasWarned = true);
}

/**
 * Has each driver's SQLite call an entry point of these copies of the extension.
 * @param {Iterable<string>} copies
 * @param {string} entry
 * @returns {Loader[]} The connections that have done so, closed.
 */
function enter(copies, entry) {
  if (!existsSync(extension)) throw new Error(MISSING);
  // As when this package is a link to another folder. That driver would write local files.
  if (!hasBetterSqlite3 && find("better-sqlite3", { paths: [".", path.dirname(process.argv[1] ?? ".")] })) {
    throw new Error(`the program has better-sqlite3, but the package in ${__dirname} can't find it; install both in one project`);
  }
  const builtIn = builtInSqlite();
  /** @type {Loader[]} */
  const connections = [];
  if (hasBetterSqlite3) connections.push(new (require("better-sqlite3"))(":memory:"));
  if (builtIn) connections.push(new builtIn.DatabaseSync(":memory:", { allowExtension: true }));
  if (!connections.length) throw new Error("Pagefold needs better-sqlite3, or the node:sqlite of Node 22.13 or newer");
  for (const db of connections) {
    for (const copy of copies) db.loadExtension(copy, entry);
    db.close();
  }
  return connections;
}

/** @param {{ files?: string, writers?: "one" | "many" }} [options] */
function load({ files, writers } = {}) {
  if (isLocal()) return;
  const { PAGEFOLD_FILES = "", PAGEFOLD_WRITERS = "" } = process.env;
  if (files) process.env.PAGEFOLD_FILES = files;
  if (writers) process.env.PAGEFOLD_WRITERS = writers;
  try {
    checkSettings();
    const served = enter([extension], "sqlite3_pagefold_init");
    enter(allCopies(), "sqlite3_pagefold_one_init");
    if (!isWatching) watchAddons(extension, served), watchBuiltIn();
    isWatching = true;
  } catch (error) {
    Object.assign(process.env, { PAGEFOLD_FILES, PAGEFOLD_WRITERS });
    throw error;
  }
}

function lockAllTransactions() {
  if (!isLocal()) enter(allCopies(), "sqlite3_pagefold_lock_init");
  noteLocking();
}

// Another copy of the extension may have come first, and then serves the connections.
function allCopies() {
  const maps = existsSync(extension) ? readFileSync("/proc/self/maps", "utf8") : "";
  return new Set([extension, ...(maps.match(/\/.*\/libpagefold\.so$/gm) ?? [])]);
}

// As by `process.env = { ...process.env }`. Node's own turns each value into a string, and so does Jest's proxy.
function isEnvReplaced() {
  if (isProxy(process.env)) return true;
  Object.assign(process.env, { PAGEFOLD_PROBE: 1 });
  const isReplaced = process.env.PAGEFOLD_PROBE !== "1";
  delete process.env.PAGEFOLD_PROBE;
  return isReplaced;
}

function checkSettings() {
  // better-sqlite3 takes a URI for a local file's name, so nothing else would reach Pagefold.
  if (!process.env.PAGEFOLD_FILES) {
    throw new Error("tell Pagefold which files it stands in for, as with PAGEFOLD_FILES=app.db=shop");
  }
  if (isMainThread && !isEnvReplaced()) return;
  // A worker's `process.env` is a copy too. The extension reads the real one, which a report shows.
  const real = /** @type {{ environmentVariables: NodeJS.ProcessEnv }} */ (process.report.getReport()).environmentVariables;
  for (const name of ["PAGEFOLD_FILES", "PAGEFOLD_WRITERS"]) {
    if (process.env[name] && process.env[name] !== real[name]) {
      if (isMainThread) throw new Error(`process.env is a copy, so ${name} would have no effect: set it before Node starts`);
      throw new Error(`a worker can't set ${name}: call pagefold.load with the same settings on the main thread first`);
    }
  }
}

module.exports = { extension, hasBetterSqlite3, load, lockAllTransactions };
