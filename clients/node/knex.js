// Knex fulfils the promise of `trx.commit()` whatever COMMIT says, and then pools the connection with no ROLLBACK. On a local
// file a conflict comes sooner, but here it comes at COMMIT. So this rejects that promise, and rolls back first.

const { EventEmitter } = require("node:events");
const Database = require("better-sqlite3");
const { isInside } = require("./attempt");
const { NO_WRITE, areBeingLent, enclosed, isPagefold, nextEnd, transactions } = require("./driver");
const { codeOf } = require("./errors");
const { besideHolders, holdersBeside } = require("./holders");

/**
 * @typedef {{ query(...args: unknown[]): Promise<unknown> }} Client
 * @typedef {Client & { trxClient: Client, outerTx?: Transaction }} Transaction
 */

// How Knex marks the statements that end a transaction, nested or not.
const [COMMITS, ROLLS_BACK] = [1, 2];
const BEGINS_OR_COMMITS = /^\s*(BEGIN|COMMIT)\b/i;

/** @type {WeakSet<object>} */
const patient = new WeakSet();

/**
 * Why a transaction could not begin or commit.
 * @type {WeakMap<Transaction, unknown>}
 */
const failures = new WeakMap();
/**
 * Copies of errors that a transaction's own promise reports as well.
 * @type {WeakSet<object> | undefined}
 */
let echoes;
/**
 * The others are handles, whose failure only `commit()` reports.
 * @type {WeakSet<Transaction>}
 */
const haveCallbacks = new WeakSet();

/**
 * Stands in for the method that calls the callback. A handle's is a promise's own `resolve`.
 * @this {Transaction}
 * @param {unknown} config
 * @param {Function} callback
 */
function evaluate(config, callback) {
  if (callback.name || !String(callback).includes("[native code]")) haveCallbacks.add(this);
  return Object.getPrototypeOf(this)._evaluateContainer.call(this, config, callback);
}

/**
 * A callback's `.then(trx.commit, trx.rollback)` makes a promise that nobody handles, which must not end the process.
 * @param {Transaction} transaction
 */
function errorOfCommit(transaction) {
  const error = failures.get(transaction);
  if (!haveCallbacks.has(transaction) || !(error instanceof Error)) return error;
  if (!echoes) {
    const known = (echoes = new WeakSet());
    const { emit } = process;
    // A listener would silence every other rejection too.
    Object.assign(process, {
      emit: (/** @type {any[]} */ ...args) => (args[0] === "unhandledRejection" && known.has(args[1])) || Reflect.apply(emit, process, args),
    });
  }
  const echo = Object.assign(Object.create(Object.getPrototypeOf(error)), error, { message: error.message, stack: error.stack });
  echoes.add(echo);
  return echo;
}

/**
 * Stands in for the method by which a transaction sends the statements that begin and end it.
 * @this {Transaction}
 * @param {unknown} db
 * @param {string} sql
 * @param {number} [ending]
 * @param {unknown} [value]
 */
function query(db, sql, ending, value) {
  /** @type {() => Promise<unknown>} */
  const plainly = () => Object.getPrototypeOf(this).query.call(this, db, sql, ending, value);
  if (!(db instanceof Database && isPagefold(db))) return plainly();
  const client = this.trxClient;
  const send = client.query;
  client.query = async (...args) => {
    const isOutermostEnd = ending && enclosed.get(db) === this && enclosed.delete(db);
    try {
      // The failure of a needless ROLLBACK would hide the error that has ended the transaction.
      if (ending === ROLLS_BACK && !db.inTransaction) return undefined;
      if (!ending && !this.outerTx && "__knexUid" in db) areBeingLent.add(db);
      const result = await send.apply(client, args);
      if (!ending && !this.outerTx) enclosed.set(db, this);
      return result;
    } catch (error) {
      if (isOutermostEnd || codeOf(error)) failures.set(this, error);
      if (isOutermostEnd && db.inTransaction) db.exec("ROLLBACK");
      throw error;
    } finally {
      areBeingLent.delete(db);
    }
  };
  try {
    const outcome = plainly().then((result) => (ending === COMMITS && failures.has(this) ? Promise.reject(errorOfCommit(this)) : result));
    // A caller that does not await this one learns from the transaction's own promise.
    outcome.catch(() => {});
    return outcome;
  } finally {
    client.query = send;
  }
}

/** Knex's transaction is an emitter that gives itself a `trxClient`. That finds it in any copy of Knex, even a bundled one. */
function watchKnex() {
  const ordinary = { configurable: true, writable: true };
  Object.defineProperty(EventEmitter.prototype, "txid", {
    configurable: true,
    set(value) {
      Object.defineProperty(this, "txid", { ...ordinary, enumerable: true, value });
      if (this._evaluateContainer) Object.defineProperty(this, "_evaluateContainer", { ...ordinary, value: evaluate });
    },
  });
  Object.defineProperty(EventEmitter.prototype, "trxClient", {
    configurable: true,
    set(value) {
      Object.defineProperty(this, "trxClient", { ...ordinary, enumerable: true, value });
      if (Object.hasOwn(this, "txid") && typeof this.query === "function") Object.defineProperty(this, "query", { ...ordinary, value: query });
    },
  });
}

/**
 * Whether a function of another request's has the lock, and is awaiting something.
 * @param {Database.Database} db
 */
const isBehindFunction = (db) =>
  !transactions().get(db)?.attempt?.hasLock &&
  [...transactions()].some(([other, { attempt }]) => other !== db && other.name === db.name && attempt?.hasLock && !isInside(attempt));

/** @param {Database.Database} db */
const endOfWait = (db) => performance.now() + Number(db.pragma("busy_timeout", { simple: true }));

/**
 * Has Knex's other connections await such a function before they write, for their busy timeout. It would else lose its lock to them.
 * @param {{ _query(db: Database.Database, query: { sql: string }): Promise<unknown> }} clients The prototype of Knex's clients.
 */
function waitOutsideSQLite(clients) {
  if (patient.has(clients)) return;
  patient.add(clients);
  const { _query } = clients;
  clients._query = async function (db, query) {
    if (NO_WRITE.test(query.sql) && !BEGINS_OR_COMMITS.test(query.sql)) return _query.call(this, db, query);
    /** @type {number | undefined} */
    let deadline;
    /** @param {(step: () => Promise<unknown>) => Promise<unknown>} briefly */
    const send = async (briefly) => {
      while (isBehindFunction(db) && performance.now() < (deadline ??= endOfWait(db))) await nextEnd();
      return briefly(() => _query.call(this, db, query));
    };
    const isBesideOne = isBehindFunction(db) || holdersBeside(db).length > 0;
    if (db.inTransaction || NO_WRITE.test(query.sql) || !isBesideOne) return send((step) => step());
    return besideHolders(db, (deadline = endOfWait(db)), send, () => !db.inTransaction);
  };
}

module.exports = { waitOutsideSQLite, watchKnex };
