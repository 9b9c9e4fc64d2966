// One call of a transaction's function. Only a repeatable one has a second, and only if it has saved nothing elsewhere.

const { AsyncLocalStorage } = require("node:async_hooks");
const path = require("node:path");
const Driver = require("better-sqlite3");
const { busy } = require("./errors");

/**
 * @typedef {import("better-sqlite3").Database} Database
 * @typedef {{ db?: Database, refusal?: Error, wasCalled?: boolean, commits?: number, hasCommitted?: boolean, isOnStack?: boolean, outer?: Attempt, isRepeatable: boolean, offersLock: boolean, hasLock: boolean, needsLock: boolean, looksBeside?: boolean, hasReadBeside?: boolean, changes?: number, version?: number, hasEffects: boolean, deadline: number }} Attempt
 */

const NEEDS_LOCK = "the transaction must begin again under the lock";
const READS_ROWS = /^(\s|\(|--.*\n|\/\*[^]*?\*\/)*(SELECT|WITH)\b[^]*\bFROM\b/i;
const OLDER_SNAPSHOT = "this connection reads an older snapshot than the transaction's function; end its transaction or query first";
const UNGUARDED = "the function has read its database on a second connection and lacks the lock, so its own writes are not saved";

/** @type {AsyncLocalStorage<Attempt>} */
const attempts = new AsyncLocalStorage();

/**
 * Says whether the lock gives way to this thread's writes on other connections, which could only wait for it in vain.
 * @param {Database} db
 * @param {boolean} isOffered
 */
function offerLock(db, isOffered) {
  try {
    // It acts as it is prepared.
    db.prepare(`PRAGMA pagefold_offer_lock${isOffered ? "" : " = off"}`);
  } catch {
    // The extension is older than the package, or the connection is in the middle of a statement.
  }
}

/**
 * Whether the running code was started by that call, which may be awaiting it.
 * @param {Attempt} attempt
 */
function isInside(attempt) {
  for (let it = attempts.getStore(); it; it = it.outer) if (it === attempt) return true;
  return false;
}

function noteEffects() {
  const attempt = attempts.getStore();
  if (attempt?.db) offerLock(attempt.db, false);
  if (!attempt || attempt.hasEffects) return;
  attempt.needsLock = !attempt.hasLock;
  if (attempt.needsLock) throw busy(NEEDS_LOCK);
  attempt.hasEffects = true;
}

/**
 * Comes before a write to a file. On any connection but the attempt's own, that is an effect.
 * @param {string} file
 * @param {Database} [db]
 */
function noteWrite(file, db) {
  const attempt = attempts.getStore();
  if (attempt?.refusal) throw attempt.refusal;
  if (!attempt?.db || attempt.db === db) return;
  // A second connection to the same database would wait for that very lock.
  const isSame = !attempt.needsLock && !attempt.looksBeside && path.resolve(file) === path.resolve(attempt.db.name);
  // Beside a function that awaits, this may be a timer's write, where nothing would catch an error.
  if (isSame || !attempt.isOnStack) attempt.hasEffects = true;
  else noteEffects();
}

/**
 * Unlike `db.pragma`, it works beside an iterator.
 * @param {Database} db
 * @param {string} sql
 */
const numberOf = (db, sql) => Number(db.prepare(sql).pluck().get());

/** @param {Database} db */
const changesOf = (db) => numberOf(db, "SELECT total_changes()");

/** @param {Database} db */
const versionOf = (db) => numberOf(db, "PRAGMA pagefold_version");

/**
 * Comes before a query. A commit is not validated against what a second connection to its database has read. Only the lock keeps
 * that true, and only if it is up to date. A function without the lock begins again once it has returned.
 * @param {Database} db
 * @param {string} sql
 */
function noteRead(db, sql) {
  const attempt = attempts.getStore();
  if (!attempt?.db || attempt.db === db || !READS_ROWS.test(sql) || path.resolve(db.name) !== path.resolve(attempt.db.name)) return;
  attempt.looksBeside ||= !attempt.hasLock && !attempt.hasEffects;
  // A local file counts no commits.
  if (attempt.commits === undefined) return;
  attempt.hasReadBeside = true;
  if (attempt.version === undefined) return;
  // This takes the snapshot that the query would.
  numberOf(db, "PRAGMA schema_version");
  if (versionOf(db) < attempt.version) throw new Driver.SqliteError(OLDER_SNAPSHOT, "SQLITE_MISUSE");
}

/**
 * Comes between a call and its commit.
 * @param {Database} db
 * @param {Attempt} attempt
 */
function checkLock(db, attempt) {
  attempt.needsLock ||= Boolean(attempt.looksBeside) && !attempt.hasEffects;
  if (attempt.needsLock) throw busy(NEEDS_LOCK);
  if (!attempt.hasReadBeside || changesOf(db) === attempt.changes || (attempt.hasLock && db.pragma("pagefold_offer_lock", { simple: true }))) return;
  throw attempt.hasEffects ? new Driver.SqliteError(UNGUARDED, "SQLITE_ABORT") : busy(UNGUARDED);
}

module.exports = { attempts, changesOf, checkLock, isInside, noteEffects, noteRead, noteWrite, offerLock, versionOf };
