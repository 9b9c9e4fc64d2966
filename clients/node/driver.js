// All requests of a process may share a connection, and a statement can't wait for another's transaction without stopping the
// event loop. So this wraps the methods of better-sqlite3 that run SQL, to know which transactions are open, and whose.

const { AsyncLocalStorage } = require("node:async_hooks");
const Database = require("better-sqlite3");

/**
 * @typedef {object} Transaction
 * @property {object | undefined} request The outermost function under `retry` that began it.
 * @property {boolean} mayAwait It was begun by a statement of the program's or of an ORM, and not by `db.transaction`.
 * @property {boolean} mayMakeWay It has only read, and has not asked for the lock.
 * @property {number} began
 */

/**
 * A call of a function under `retry`. Those that it makes itself share its `request`, and wait in its `line`.
 * @typedef {{ request: object, line: Promise<unknown>, isOver: boolean }} Turn
 */

const UNNAMED_BEGIN = /^\s*BEGIN(\s+(?:DEFERRED|IMMEDIATE))?(?:\s+TRANSACTION)?(?=\s*(;|$))(?![^]*\b(COMMIT|END)\b)/i;
const PLAIN_BEGIN = /^\s*BEGIN(?!\s+(IMMEDIATE|EXCLUSIVE))[^;]*[;\s]*$/i;

// For so long a transaction that only reads keeps other writers out, in a process that has not asked for the lock.
const LONGEST_READ_MS = 1500;

/** @type {AsyncLocalStorage<Turn>} */
const turns = new AsyncLocalStorage();
/** @type {Map<Database.Database, Transaction>} */
const open = new Map();
/** @type {WeakSet<object>} */
const programsStatements = new WeakSet();
const state = { isLocking: false, sharesTransactions: false };

const { exec, prepare } = Database.prototype;

/** @param {string} message */
const busy = (message) => new Database.SqliteError(message, "SQLITE_BUSY");

/**
 * Knex's pool lends a connection to one transaction at a time.
 * @param {Database.Database} db
 */
const isLent = (db) => "__knexUid" in db;

/** The transactions that are open now. */
function transactions() {
  for (const db of open.keys()) if (!db.inTransaction) open.delete(db);
  return open;
}

function currentRequest() {
  const turn = turns.getStore();
  return turn?.isOver ? undefined : turn?.request;
}

/**
 * Others may write in a transaction while it awaits, and be told that that is saved. So it must not lose, even with no `retry`.
 * @param {Database.Database} db
 * @param {string} sql
 */
function nameLocked(db, sql) {
  const canLose = process.env.PAGEFOLD_WRITERS === "many" && typeof sql === "string" && !isLent(db);
  return canLose ? sql.replace(UNNAMED_BEGIN, "BEGIN$1 TRANSACTION locked") : sql;
}

/**
 * Gives up the lock of a transaction that has only read. It goes on, and is validated like any other if it writes after all.
 * @param {Database.Database} db
 * @param {Transaction} transaction
 */
function makeWay(db, transaction) {
  if (!transaction.mayMakeWay || transactions().get(db) !== transaction) return;
  try {
    // It acts as it is prepared.
    prepare.call(db, "PRAGMA pagefold_release_lock");
  } catch {
    // The connection is in the middle of a statement, and its next one will meet any other error.
  }
}

/**
 * Runs SQL that is not a plain query.
 * @template R
 * @param {Database.Database} db
 * @param {string} sql
 * @param {boolean} isPrograms
 * @param {() => R} run
 */
function watch(db, sql, isPrograms, run) {
  const request = currentRequest();
  const transaction = transactions().get(db);
  if (transaction?.mayAwait && request && request !== transaction.request && !isLent(db)) {
    throw busy("the connection is in another request's transaction, which may yet be rolled back");
  }
  if (transaction) transaction.mayMakeWay = false;
  for (const [other, its] of open) if (other !== db && other.name === db.name) makeWay(other, its);
  try {
    return run();
  } finally {
    if (!transaction && db.inTransaction) noteBegin(db, sql, isPrograms, request);
    else if (!db.inTransaction) open.delete(db);
  }
}

/**
 * @param {Database.Database} db
 * @param {string} sql
 * @param {boolean} mayAwait
 * @param {object | undefined} request
 */
function noteBegin(db, sql, mayAwait, request) {
  const transaction = { request, mayAwait, mayMakeWay: PLAIN_BEGIN.test(sql), began: performance.now() };
  open.set(db, transaction);
  state.sharesTransactions ||= mayAwait && !isLent(db);
  if (mayAwait && transaction.mayMakeWay && !state.isLocking) setTimeout(makeWay, LONGEST_READ_MS, db, transaction).unref();
}

// At once, since a program may bind a statement's methods long before its first `retry`.
const scratch = new Database(":memory:");
const statements = Object.getPrototypeOf(scratch.prepare("SELECT 1"));
scratch.close();
for (const name of ["run", "get", "all", "iterate"]) {
  const method = statements[name];
  /**
   * @this {Database.Statement}
   * @param {unknown[]} values
   */
  statements[name] = function (...values) {
    if (this.reader && this.readonly) return method.apply(this, values);
    return watch(this.database, this.source, programsStatements.has(this), () => method.apply(this, values));
  };
}

Object.assign(Database.prototype, {
  /**
   * @this {Database.Database}
   * @param {string} sql
   */
  prepare(sql) {
    const statement = prepare.call(this, nameLocked(this, sql));
    programsStatements.add(statement);
    return statement;
  },
  /**
   * @this {Database.Database}
   * @param {string} sql
   */
  exec(sql) {
    return watch(this, sql, true, () => exec.call(this, nameLocked(this, sql)));
  },
});

/**
 * Begins a transaction that nobody can join.
 * @param {Database.Database} db
 * @param {string} sql
 */
const beginAlone = (db, sql) => watch(db, sql, false, () => exec.call(db, sql));

module.exports = { beginAlone, busy, currentRequest, state, transactions, turns };
