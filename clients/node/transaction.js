// Calling a function that is one transaction. It runs once, under the lock, unless its author has declared it repeatable.
// Nothing can tell what a lost call has used up. See journal/functions-run-once.md.

const { setTimeout: sleep } = require("node:timers/promises");
const { isAsyncFunction, isGeneratorFunction, isPromise } = require("node:util").types;
const { attempts, changesOf, checkLock, isInside, noteWrite, offerLock, versionOf } = require("./attempt");
const { BEGIN_CONCURRENT, beginAlone, currentRequest, enclosed, isPagefold, nextEnd, state, transactions } = require("./driver");
const { busy, isBusy, partlySaved } = require("./errors");
const { beginUnlessHindered, isHindered, pause } = require("./hindered");
const { besideHolders, isBesideLockless, lockBesideHolders } = require("./holders");
const { waitOutsideSQLite } = require("./knex");

/**
 * @typedef {import("better-sqlite3").Database} Database
 * @typedef {import("./index").Knex} Knex
 * @typedef {import("./attempt").Attempt} Attempt
 * @typedef {(step: () => unknown) => unknown} Briefly
 */

const LONGEST_PAUSE_MS = 100;
const CANNOT_AWAIT = "a transaction's function can't await on a connection that other requests share";
const NESTED = "pagefold.transaction can't be inside another transaction on its connection; call the function itself there";

/** @param {Attempt} attempt */
const beginning = ({ hasLock, offersLock }) => (offersLock ? "BEGIN IMMEDIATE TRANSACTION locked" : hasLock ? "BEGIN EXCLUSIVE" : BEGIN_CONCURRENT);

/**
 * Whether another request has the lock, or may have a turn, on another connection of the process. To wait for it in SQLite would stop it too.
 * @param {Database} db
 * @param {{ deadline: number }} attempt
 */
function mustWait(db, { deadline }) {
  const request = currentRequest();
  const isInTheWay = (/** @type {Database} */ other) => other !== db && other.name === db.name;
  const theirs = [...transactions()].filter(
    ([other, its]) =>
      isInTheWay(other) && (its.attempt ? !isInside(its.attempt) : state.isLocking && !its.isConcurrent && !(request && its.request === request)),
  );
  return theirs.length > 0 && performance.now() < deadline;
}

/**
 * What an attempt has to wait for before it may look again whether it can begin, if anything.
 * @param {Database} db
 * @param {Attempt} attempt
 */
const waitBefore = (db, attempt) => (mustWait(db, attempt) ? nextEnd() : isHindered(db, attempt.deadline) && pause());

/**
 * @param {any} source A connection of better-sqlite3, Drizzle's round one, or Knex.
 * @param {(transaction?: any) => unknown} work
 * @param {{ timeout?: number, repeatable?: boolean }} [options]
 * @returns {Promise<any>}
 */
function transaction(source, work, { timeout = 10_000, repeatable = false } = {}) {
  if (source.isTransaction) throw new TypeError(NESTED);
  if (source.client?.driverName === "better-sqlite3") {
    waitOutsideSQLite(source.client.constructor.prototype);
    noteWrite(source.client.connectionSettings?.filename ?? "");
    return repeat((attempt) => inKnex(source, work, attempt), timeout, repeatable);
  }
  /** @type {Database} */
  const db = source.$client ?? source;
  if (typeof db.inTransaction !== "boolean") throw new TypeError("pagefold.transaction needs better-sqlite3, or Drizzle or Knex on it");
  if (isAsyncFunction(work) || isGeneratorFunction(work)) throw new TypeError(CANNOT_AWAIT);
  const open = transactions().get(db);
  if (open && (!open.mayAwait || (open.request && open.request === currentRequest()))) throw new TypeError(NESTED);
  noteWrite(db.name, db);
  /** @param {Attempt} attempt */
  const run = (attempt) => besideHolders(db, attempt.deadline, (briefly) => atOnce(db, work, attempt, briefly), () => !attempt.wasCalled);
  return repeat(run, timeout, repeatable);
}

/**
 * @param {(attempt: Attempt) => unknown} run Makes one whole transaction.
 * @param {number} timeout
 * @param {boolean} isRepeatable
 */
async function repeat(run, timeout, isRepeatable) {
  const deadline = performance.now() + timeout;
  let [hasLock, offersLock] = [!isRepeatable, !isRepeatable];
  for (let longestPause = 0; ; longestPause = Math.min(2 * longestPause + 1, LONGEST_PAUSE_MS)) {
    /** @type {Attempt} */
    const attempt = { outer: attempts.getStore(), isRepeatable, offersLock, hasLock, needsLock: false, hasEffects: false, deadline };
    try {
      return await attempts.run(attempt, run, attempt);
    } catch (error) {
      if (attempt.hasCommitted) throw isBusy(error) ? partlySaved(error) : error;
      if (attempt.hasEffects || !(attempt.needsLock || (isBusy(error) && performance.now() < deadline))) throw error;
    } finally {
      hasLock ||= attempt.needsLock;
      offersLock ||= Boolean(attempt.looksBeside);
      // What it has left running is no part of it.
      Object.assign(attempt, { hasLock: true, db: undefined, outer: undefined });
    }
    // The server gives a loser priority, so the first repeat does not pause.
    if (longestPause) await sleep(Math.random() * longestPause);
  }
}

/**
 * How often the connection has saved something. A local file does not say.
 * @param {Database} db
 * @returns {number | undefined}
 */
const commitsOf = (db) => (db.open && isPagefold(db) ? JSON.parse(String(db.pragma("pagefold_stats", { simple: true }))).commits : undefined);

/**
 * Ends a call that has failed. It may have sent COMMIT and BEGIN by itself.
 * @param {Database} db
 * @param {Attempt} attempt
 */
function rollBack(db, attempt) {
  if (db.inTransaction) db.exec("ROLLBACK");
  // Unless it is shown that a failed COMMIT has been heard of, the extension tells the next transaction.
  else if (db.open && isPagefold(db)) db.pragma("pagefold_error");
  attempt.hasCommitted = attempt.wasCalled && commitsOf(db) !== attempt.commits;
}

/**
 * Calls the function, whose transaction has begun.
 * @param {Database} db
 * @param {() => any} work
 * @param {Attempt} attempt
 */
function call(db, work, attempt) {
  Object.assign(transactions().get(db) ?? {}, { attempt });
  Object.assign(attempt, { db, commits: commitsOf(db), changes: changesOf(db), wasCalled: true, isOnStack: true, hasEffects: !attempt.isRepeatable });
  // The connection can't be asked while it runs an SQL function of the program's.
  if (attempt.hasLock && isPagefold(db)) attempt.version = versionOf(db);
  if (attempt.offersLock) offerLock(db, true);
  try {
    return work();
  } finally {
    attempt.isOnStack = false;
  }
}

/**
 * It does not await once it has begun, so no other request can see or join what it has not yet saved.
 * @param {Database} db
 * @param {() => any} work
 * @param {Attempt} attempt
 * @param {Briefly} briefly
 */
async function atOnce(db, work, attempt, briefly) {
  for (let wait; (wait = waitBefore(db, attempt)); ) await wait;
  if (db.inTransaction) throw busy("the connection is in another request's transaction");
  lockBesideHolders(db, attempt);
  beginUnlessHindered(db, () => briefly(() => beginAlone(db, beginning(attempt))));
  try {
    enclosed.set(db, attempt);
    const result = call(db, work, attempt);
    if (typeof result?.then === "function") {
      // It goes on after its `await`, and each write that it then makes fails too.
      attempt.refusal = new TypeError(CANNOT_AWAIT);
      if (isPromise(result)) result.catch(() => {});
      throw attempt.refusal;
    }
    checkLock(db, attempt);
    enclosed.delete(db);
    db.exec("COMMIT");
    return result;
  } catch (error) {
    enclosed.delete(db);
    rollBack(db, attempt);
    throw error;
  } finally {
    attempt.db = undefined;
  }
}

/**
 * Knex's pool keeps other requests off the connection, so this one may await.
 * @param {Knex} knex
 * @param {(transaction: unknown) => unknown} work
 * @param {Attempt} attempt
 */
async function inKnex(knex, work, attempt) {
  /** @type {Database} */
  const connection = await knex.client.acquireConnection();
  /** @param {Briefly} briefly */
  const container = (briefly) => async (/** @type {unknown} */ trx) => {
    // Knex can only send a plain BEGIN, which has done nothing yet.
    connection.exec("ROLLBACK");
    for (const since = performance.now(); ; ) {
      lockBesideHolders(connection, attempt);
      const wait = isBesideLockless(connection, attempt, since) ? nextEnd() : waitBefore(connection, attempt);
      if (!wait) break;
      await wait;
    }
    beginUnlessHindered(connection, () => briefly(() => connection.exec(beginning(attempt))));
    const result = await call(connection, () => work(trx), attempt);
    while (!attempt.hasLock && mustWait(connection, attempt)) await nextEnd();
    checkLock(connection, attempt);
    return result;
  };
  try {
    return await besideHolders(connection, attempt.deadline, (it) => knex.transaction(container(it), { connection }), () => !attempt.wasCalled);
  } catch (error) {
    // On a local file Knex sends no ROLLBACK after a COMMIT that has failed.
    rollBack(connection, attempt);
    throw error;
  } finally {
    await knex.client.releaseConnection(connection);
  }
}

module.exports = { transaction };
