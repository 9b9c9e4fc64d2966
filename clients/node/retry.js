// Running work again after a busy error, for as long as none of it has been saved.
//
// An ORM does not say when it commits, so the first call of `retry` wraps the methods of better-sqlite3 that run SQL.

const { AsyncLocalStorage } = require("node:async_hooks");
const { setTimeout: sleep } = require("node:timers/promises");
const Database = require("better-sqlite3");

// Any other statement is taken for a write.
const HARMLESS = /^[\s(]*(SELECT|BEGIN|SAVEPOINT|ROLLBACK|PRAGMA|EXPLAIN)\b/i;

const current = new AsyncLocalStorage();
// For each connection, the attempt whose COMMIT was busy there.
const losers = new WeakMap();
let isWatching = false;

function isBusy(error) {
  if (!error) return false;
  return String(error.code).startsWith("SQLITE_BUSY") || isBusy(error.cause ?? error.driverError ?? error.original);
}

function noteEffects() {
  const attempt = current.getStore();
  if (attempt) attempt.hasEffects = true;
}

function retry(work, { timeout = 10_000 } = {}) {
  watchDriver();
  return async function (...args) {
    const deadline = performance.now() + timeout;
    for (let longestPause = 0; ; longestPause = Math.min(2 * longestPause + 1, 100)) {
      const attempt = { hasLost: false, hasEffects: false };
      try {
        return await current.run(attempt, () => work.apply(this, args));
      } catch (error) {
        const hasAnswered = args.some((argument) => argument?.headersSent || argument?.sent === true);
        const canRepeat = !attempt.hasEffects && !hasAnswered && performance.now() < deadline;
        if (!(canRepeat && (attempt.hasLost || isBusy(error)))) throw error;
      } finally {
        if (attempt.hasEffects) noteEffects();
      }
      // The server gives a loser priority, so the first retry does not pause.
      if (longestPause) await sleep(Math.random() * longestPause);
    }
  };
}

function watchDriver() {
  if (isWatching) return;
  isWatching = true;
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
  const attempt = current.getStore();
  // Knex gives such a connection to the next request with no ROLLBACK.
  if (losers.has(db) && losers.get(db) !== attempt) {
    losers.delete(db);
    if (db.inTransaction && !/^\s*ROLLBACK\b/i.test(sql)) db.exec("ROLLBACK");
  }
  if (!attempt) return run(sql);

  let isLost = false;
  try {
    // Work that can no longer be repeated must not lose.
    return run(attempt.hasEffects && /^\s*BEGIN\b[\s\w]*;?\s*$/i.test(sql) ? "BEGIN EXCLUSIVE" : sql);
  } catch (error) {
    isLost = isBusy(error);
    if (isLost && /^\s*(COMMIT|END)\b/i.test(sql)) losers.set(db, attempt);
    throw error;
  } finally {
    if (!db.inTransaction) losers.delete(db);
    if (isLost) attempt.hasLost = true;
    // Any other error may hide a commit.
    else if (!db.inTransaction && !HARMLESS.test(sql)) attempt.hasEffects = true;
  }
}

module.exports = { isBusy, noteEffects, retry };
