// Running work again after a busy error, for as long as none of it has been saved.
//
// An ORM does not say when it commits, so the first call of `retry` wraps the methods of better-sqlite3 that run SQL.

const { AsyncLocalStorage, createHook } = require("node:async_hooks");
const { setImmediate: nextTurn, setTimeout: sleep } = require("node:timers/promises");
const Database = require("better-sqlite3");

// Any other statement is taken for a write.
const HARMLESS = /^[\s(]*(SELECT|BEGIN|SAVEPOINT|ROLLBACK|PRAGMA|EXPLAIN)\b/i;
const COMMIT = /^\s*(COMMIT|END)\b/i;
const SETTLING_MS = 200;

const current = new AsyncLocalStorage();
// For each connection, the attempt whose COMMIT was busy there.
const losers = new WeakMap();
// For each connection, the attempt that began its transaction.
const owners = new WeakMap();
let isWatching = false;

function isBusy(error) {
  if (!error) return false;
  return String(error.code).startsWith("SQLITE_BUSY") || isBusy(error.cause ?? error.driverError ?? error.original);
}

// The attempts that the running code is part of, from the inside out. A promise or a timer can outlive them.
function lineage(attempt = current.getStore()) {
  return attempt ? [attempt, ...lineage(attempt.outer ?? null)] : [];
}

function underWay() {
  return lineage().find((attempt) => !attempt.isOver);
}

function noteEffects() {
  for (const attempt of lineage()) attempt.hasEffects = true;
}

function retry(work, { timeout = 10_000 } = {}) {
  watchDriver();
  return function (...args) {
    const outcome = repeat(() => work.apply(this, args), args, performance.now() + timeout);
    // Express 4 ignores a handler's promise, and Node ends the process if that is rejected.
    const [, response, next] = args;
    return typeof next === "function" && response?.headersSent !== undefined ? outcome.catch(next) : outcome;
  };
}

async function repeat(work, args, deadline) {
  for (let longestPause = 0; ; longestPause = Math.min(2 * longestPause + 1, 100)) {
    const attempt = { outer: current.getStore(), pending: 0, hasLost: false, hasEffects: false, isOver: false };
    try {
      return await current.run(attempt, work);
    } catch (error) {
      const hasAnswered = () => args.some((argument) => argument?.headersSent || argument?.sent === true);
      const canRepeat = () => !attempt.hasEffects && !hasAnswered() && performance.now() < deadline;
      const hasLost = attempt.hasLost || isBusy(error);
      if (!(hasLost && canRepeat() && (await hasSettled(attempt)) && canRepeat())) throw error;
    } finally {
      attempt.isOver = true;
    }
    // The server gives a loser priority, so the first retry does not pause.
    if (longestPause) await sleep(Math.random() * longestPause);
  }
}

// Whether all that the attempt started has ended. Another branch of a `Promise.all`, or a timer, may have yet to write.
async function hasSettled(attempt) {
  await nextTurn();
  for (let waited = 0; attempt.pending && waited < SETTLING_MS; waited++) await sleep(1);
  return !attempt.pending;
}

// Counts each attempt's timers, sockets and other requests of the system. A promise does nothing without one of those.
function watchResources() {
  const starters = new Map();
  createHook({
    init(id, type) {
      const attempts = type === "PROMISE" ? [] : lineage().filter((attempt) => !attempt.isOver);
      if (attempts.length) starters.set(id, attempts);
      for (const attempt of attempts) attempt.pending++;
    },
    destroy(id) {
      for (const attempt of starters.get(id) ?? []) attempt.pending--;
      starters.delete(id);
    },
  }).enable();
}

function watchDriver() {
  if (isWatching) return;
  isWatching = true;
  watchResources();
  const scratch = new Database(":memory:");
  const statements = Object.getPrototypeOf(scratch.prepare("SELECT 1"));
  scratch.close();

  const { exec } = Database.prototype;
  Database.prototype.exec = function (script) {
    // Part of a script may be saved, however the rest ends.
    if (/;\s*\S/.test(script)) noteEffects();
    return watch(this, script, (sql) => exec.call(this, sql));
  };
  for (const name of ["run", "get", "all", "iterate"]) {
    const method = statements[name];
    statements[name] = function (...args) {
      const { database, source } = this;
      return watch(database, source, (sql) => method.apply(sql === source ? this : database.prepare(sql), args));
    };
  }
}

// Has `run` run `sql`, or what is to take its place, and tells the attempt that is under way how that went.
function watch(db, sql, run) {
  const [attempt, isWrite] = [underWay(), !HARMLESS.test(sql)];
  // Knex gives such a connection to the next request with no ROLLBACK.
  if (losers.has(db) && losers.get(db) !== attempt) {
    losers.delete(db);
    if (db.inTransaction && !/^\s*ROLLBACK\b/i.test(sql)) db.exec("ROLLBACK");
  }
  if (!db.inTransaction) owners.set(db, attempt);
  if (!attempt) return run(sql);

  let isLost = false;
  try {
    // Work that can no longer be repeated must not lose.
    return run(attempt.hasEffects && /^\s*BEGIN\b[\s\w]*;?\s*$/i.test(sql) ? "BEGIN EXCLUSIVE" : sql);
  } catch (error) {
    isLost = isBusy(error);
    if (isLost && COMMIT.test(sql)) losers.set(db, attempt);
    throw error;
  } finally {
    if (!db.inTransaction) losers.delete(db);
    if (isLost) attempt.hasLost = true;
    // Any other error may hide a commit. And requests may share a connection, so that another will commit this write.
    else if (isWrite && (!db.inTransaction || owners.get(db) !== attempt)) noteEffects();
  }
}

module.exports = { isBusy, noteEffects, retry };
