// All requests of a process may share a connection, and a statement can't wait for another's transaction without stopping the
// event loop. So this wraps the methods of better-sqlite3 that run SQL, to know which transactions are open, and whose.

const Database = require("better-sqlite3");
const { attempts, noteRead, noteWrite } = require("./attempt");
const { busy } = require("./errors");
const { UNNAMED_BEGIN, WAIT_IN_LINE_MS, hasManyWriters, isLocking, named } = require("./naming");
const { Beginning } = require("./places");
const { NO_WRITE, currentRequest, turns } = require("./requests");
const { checkNotLost, mayBeTypeORMs, noteEndOf, noteLossOf, watchTypeORM } = require("./typeorm");

/**
 * @typedef {object} Transaction
 * @property {object | undefined} request The outermost function under `retry` that began it.
 * @property {boolean} mayAwait It was begun by a statement of the program's or of an ORM, and not by `db.transaction`.
 * @property {boolean} mayMakeWay It has only read, and has not asked for the lock.
 * @property {boolean} isConcurrent
 * @property {import("./attempt").Attempt} [attempt] The call of a function that it is for.
 * @property {number} began
 * @property {boolean} [isAbandoned] Its request has failed with a busy error, and it is about to be rolled back.
 * @property {Beginning | undefined} beginning It has one if others could join it, in a process that has not asked for the lock.
 */

const SAVEPOINT = /^\s*SAVEPOINT\b/i;
const COMMIT = /^\s*(COMMIT|END)\b|;\s*COMMIT[;\s]*$/i;
const ENDING = /^\s*(COMMIT|END|ROLLBACK|RELEASE|SAVEPOINT)\b[^;]*[;\s]*$/i;
const PLAIN_BEGIN = /^\s*BEGIN(?!\s+(IMMEDIATE|EXCLUSIVE))[^;]*[;\s]*$/i;
const BEGIN_CONCURRENT = "BEGIN IMMEDIATE TRANSACTION concurrent";
const [FIRST_OF_TYPEORM, BEGIN_OF_TYPEORM] = ["PRAGMA foreign_keys = ON", "BEGIN TRANSACTION"];

// For so long a transaction that only reads keeps other writers out, in a process that has not asked for the lock.
const LONGEST_READ_MS = 1500;
// A transaction can also end unseen, as when its connection is closed.
const LONGEST_SLEEP_MS = 20;
// better-sqlite3's busy timeout.
const USUAL_WAIT_MS = 5000;

/** @type {Map<Database.Database, Transaction>} */
const open = new Map();
/** @type {WeakSet<object>} */
const programsStatements = new WeakSet();
/** @type {WeakSet<Database.Database>} */
const haveTheirWait = new WeakSet();
/** @type {Set<() => void>} */
const sleepers = new Set();
/**
 * The connections on which code is running that counts on a transaction, each with whatever will end that.
 * @type {WeakMap<Database.Database, object>}
 */
const enclosed = new WeakMap();
/**
 * Those whose transaction the program has itself committed, as a migration does before VACUUM.
 * @type {WeakSet<Database.Database>}
 */
const haveSteppedOut = new WeakSet();
/**
 * Those on which Knex is beginning a transaction of its own, and so keeps them from other requests until that ends.
 * @type {WeakSet<Database.Database>}
 */
const areBeingLent = new WeakSet();
/** @type {WeakMap<Database.Database, boolean>} */
const arePagefold = new WeakMap();
const state = { isLocking: false, sharesTransactions: false };

const { exec, prepare, transaction: makeTransaction } = Database.prototype;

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

/**
 * A local file has no answer to that.
 * @param {Database.Database} db
 */
function isPagefold(db) {
  if (db.open && !arePagefold.has(db)) arePagefold.set(db, db.prepare("PRAGMA pagefold_database").reader);
  return Boolean(arePagefold.get(db));
}

/**
 * @param {Database.Database} db
 * @param {string} sql
 */
const lookForTypeORM = (db, sql) => sql === FIRST_OF_TYPEORM && isPagefold(db) && watchTypeORM(db);

/** @param {Database.Database} db */
function lengthenWait(db) {
  if (haveTheirWait.has(db) || db.inTransaction) return;
  const isUsual = isPagefold(db) && db.pragma("busy_timeout", { simple: true }) === USUAL_WAIT_MS;
  haveTheirWait.add(db);
  if (isUsual) db.prepare(`PRAGMA busy_timeout = ${WAIT_IN_LINE_MS}`);
}

/**
 * It is busy if another writer has got ahead. It acts as it is prepared.
 * @param {Database.Database} db
 */
const takeLock = (db) => db.prepare("PRAGMA pagefold_take_lock");

/**
 * Gives up the lock of a transaction that has only read. It goes on, and is validated like any other if it writes after all.
 * @param {Database.Database} db
 * @param {Transaction} transaction
 */
function makeWay(db, transaction) {
  if (!transaction.mayMakeWay || transactions().get(db) !== transaction) return;
  try {
    // It acts as it is prepared.
    db.prepare("PRAGMA pagefold_release_lock");
  } catch {
    // The connection is in the middle of a statement, and its next one will meet any other error.
  }
}

/**
 * The extension knows Knex and TypeORM by the text of their BEGIN, and is wary of them. We mend the one, and can tell the other.
 * @param {Database.Database} db
 * @param {string} sql
 */
const withoutHabit = (db, sql) => (sql === BEGIN_OF_TYPEORM && !mayBeTypeORMs(db) ? "BEGIN" : sql.replace(/^BEGIN;/, "BEGIN ;"));

/**
 * Runs a statement, whose error may roll the whole transaction back.
 * @template R
 * @param {Database.Database} db
 * @param {() => R} run
 */
function noticingLoss(db, run) {
  const wasOpen = mayBeTypeORMs(db) && db.inTransaction;
  try {
    return run();
  } catch (error) {
    if (wasOpen && !db.inTransaction) noteLossOf(db);
    throw error;
  }
}

/**
 * Runs SQL that is not a plain query.
 * @template R
 * @param {Database.Database} db
 * @param {string} sql
 * @param {boolean} isPrograms
 * @param {(sql: string) => R} run
 */
function watch(db, sql, isPrograms, run) {
  if (!NO_WRITE.test(sql)) checkNotLost(db), noteWrite(db.name, db);
  const hasEnded = enclosed.has(db) && !db.inTransaction && !haveSteppedOut.has(db) && (enclosed.get(db) !== makeTransaction || isPagefold(db));
  if (hasEnded && (!NO_WRITE.test(sql) || SAVEPOINT.test(sql) || (!isPrograms && sql.startsWith("BEGIN")))) {
    throw new Database.SqliteError("the transaction has ended, so this write would be saved without the rest", "SQLITE_ABORT");
  }
  if (COMMIT.test(sql) && enclosed.has(db) && enclosed.get(db) === attempts.getStore()) {
    throw new TypeError("a transaction's function can't commit; that is done once it has returned");
  }
  const request = currentRequest();
  if (transactions().get(db)?.isAbandoned && !ENDING.test(sql)) {
    db.exec("ROLLBACK");
    // This statement may be that transaction's own, and would now be saved by itself.
    noteLossOf(db);
    if (!NO_WRITE.test(sql)) checkNotLost(db);
  }
  const transaction = transactions().get(db);
  if (transaction?.mayAwait && request && request !== transaction.request && !isLent(db)) {
    throw busy("the connection is in another request's transaction, which may yet be rolled back");
  }
  if (state.isLocking) lengthenWait(db);
  if (transaction) transaction.mayMakeWay = false;
  for (const [other, its] of open) if (other !== db && other.name === db.name) makeWay(other, its);
  if (transaction?.beginning?.hasAwaited() && !ENDING.test(sql)) takeLock(db);
  const mayName = !db.inTransaction && !isLocking() && hasManyWriters();
  const isPrivate = !isPrograms || areBeingLent.has(db);
  const mayBeJoined = mayName && !isPrivate && (UNNAMED_BEGIN.test(sql) || SAVEPOINT.test(sql));
  const beginning = mayBeJoined ? new Beginning() : transaction?.beginning;
  // One that may await takes the lock before it reads, so that it is not busy at its first write.
  const takesLock = mayBeJoined && beginning?.takesLock;
  const keepsText = SAVEPOINT.test(sql) || (sql === BEGIN_OF_TYPEORM && mayBeTypeORMs(db));
  const isNamed = mayName && (isPrivate || mayBeJoined) && !keepsText;
  try {
    const result = noticingLoss(db, () => run(isNamed ? named(sql, takesLock ? "locked" : "concurrent") : withoutHabit(db, sql)));
    if (takesLock && keepsText && db.inTransaction) takeLock(db);
    if (COMMIT.test(sql) && enclosed.has(db) && attempts.getStore()?.db !== db) haveSteppedOut.add(db);
    return result;
  } finally {
    if (!db.inTransaction) noteEnd(db, beginning);
    else if (!transaction) noteBegin(db, sql, { request, mayAwait: isPrograms, beginning });
  }
}

/**
 * @param {Database.Database} db
 * @param {string} sql
 * @param {Pick<Transaction, "request" | "mayAwait" | "beginning">} known
 */
function noteBegin(db, sql, known) {
  const transaction = { ...known, mayMakeWay: PLAIN_BEGIN.test(sql), isConcurrent: sql === BEGIN_CONCURRENT, began: performance.now() };
  open.set(db, transaction);
  haveSteppedOut.delete(db);
  state.sharesTransactions ||= transaction.mayAwait && !isLent(db);
  if (transaction.mayMakeWay && transaction.beginning?.takesLock) setTimeout(() => makeWay(db, transaction), LONGEST_READ_MS).unref();
}

/**
 * @param {Database.Database} db
 * @param {Beginning | undefined} beginning
 */
function noteEnd(db, beginning) {
  beginning?.end();
  noteEndOf(db);
  if (open.delete(db)) for (const wake of sleepers) wake();
}

/** Comes as the next transaction ends, before another can begin, or soon in any case. */
function nextEnd() {
  return new Promise((resolve) => {
    const wake = () => (clearTimeout(timer), sleepers.delete(wake), resolve(undefined));
    const timer = setTimeout(wake, LONGEST_SLEEP_MS);
    sleepers.add(wake);
  });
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
    const { database, source } = this;
    lookForTypeORM(database, source);
    if (this.reader && this.readonly) return noteRead(database, source), noticingLoss(database, () => method.apply(this, values));
    return watch(database, source, programsStatements.has(this), (sql) => method.apply(sql === source ? this : database.prepare(sql), values));
  };
}

Object.assign(Database.prototype, {
  /**
   * @this {Database.Database}
   * @param {string} sql
   */
  prepare(sql) {
    const statement = prepare.call(this, sql);
    programsStatements.add(statement);
    return statement;
  },
  /**
   * @this {Database.Database}
   * @param {string} sql
   */
  exec(sql) {
    lookForTypeORM(this, sql);
    return watch(this, sql, true, (sql) => exec.call(this, sql));
  },
  /**
   * @this {Database.Database}
   * @param {(...args: unknown[]) => unknown} work
   */
  transaction(work) {
    const db = this;
    /**
     * @this {unknown}
     * @param {unknown[]} args
     */
    function enclose(...args) {
      if (enclosed.has(db)) return work.apply(this, args);
      enclosed.set(db, makeTransaction);
      try {
        return work.apply(this, args);
      } finally {
        enclosed.delete(db);
      }
    }
    return makeTransaction.call(db, typeof work === "function" ? enclose : work);
  },
});

/**
 * Begins a transaction that nobody can join.
 * @param {Database.Database} db
 * @param {string} sql
 */
const beginAlone = (db, sql) => watch(db, sql, false, () => exec.call(db, sql));

module.exports = { BEGIN_CONCURRENT, NO_WRITE, areBeingLent, beginAlone, currentRequest, enclosed, isPagefold, nextEnd, state, transactions, turns };
