// A wait inside SQLite stops this process's functions too, though one may have another database's lock as it awaits. Two
// processes could then wait for each other. So beside such a function the wait is cut short, and is taken up again afterwards.

const { isInside } = require("./attempt");
const { nextEnd, transactions } = require("./driver");
const { isBusy } = require("./errors");

/** @typedef {import("better-sqlite3").Database} Database */
/** @typedef {import("./attempt").Attempt} Attempt */

// It doubles, so that one gets to the front of a long line in the end.
const FIRST_WAIT_MS = 20;
const PAUSE_FOR_EACH_WAIT = 10;
const LONGEST_DEFERRAL_MS = 1000;

/**
 * The functions of other requests that have the lock of another database.
 * @param {Database} db
 */
const holdersBeside = (db) =>
  [...transactions()].filter(([other, { attempt }]) => other.name !== db.name && attempt?.hasLock && !isInside(attempt));

/**
 * The calls that wait for those without a lock to end.
 * @type {Set<Attempt>}
 */
const waiting = new Set();

/**
 * A function without the lock may wait in any statement. So it never overlaps one that has another database's, if we can help it.
 * This says whether a call has yet to wait for such a one.
 * @param {Database} db
 * @param {Attempt} attempt
 * @param {number} since
 */
function isBesideLockless(db, attempt, since) {
  const mustWait =
    attempt.hasLock &&
    performance.now() < Math.min(attempt.deadline, since + LONGEST_DEFERRAL_MS) &&
    [...transactions()].some(([other, its]) => other.name !== db.name && its.attempt && !its.attempt.hasLock && !isInside(its.attempt));
  waiting[mustWait ? "add" : "delete"](attempt);
  return mustWait;
}

/**
 * Has a call take the lock if it begins beside one that has another's, or waits to.
 * @param {Database} db
 * @param {Attempt} attempt
 */
function lockBesideHolders(db, attempt) {
  if (!attempt.hasLock && (waiting.size > 0 || holdersBeside(db).length > 0)) Object.assign(attempt, { hasLock: true, offersLock: true });
}

/**
 * Calls `start` until it is not busy for having been cut short. After the deadline it gets the whole busy timeout.
 * @template R
 * @param {Database} db
 * @param {number} deadline
 * @param {(briefly: <S>(step: () => S) => S) => Promise<R>} start It gives `briefly` the step that may wait.
 * @param {() => boolean} canRepeat
 */
async function besideHolders(db, deadline, start, canRepeat) {
  for (let wait = FIRST_WAIT_MS; ; wait *= 2) {
    /** @type {ReturnType<typeof holdersBeside>} */
    let holders = [];
    try {
      return await start((step) => {
        holders = performance.now() < deadline ? holdersBeside(db) : [];
        if (holders.length === 0) return step();
        const usual = Number(db.pragma("busy_timeout", { simple: true }));
        // It acts as it is prepared.
        db.prepare(`PRAGMA busy_timeout = ${Math.min(wait, usual)}`);
        try {
          return step();
        } finally {
          db.prepare(`PRAGMA busy_timeout = ${usual}`);
        }
      });
    } catch (error) {
      if (holders.length === 0 || !isBusy(error) || !canRepeat()) throw error;
    }
    const until = performance.now() + PAUSE_FOR_EACH_WAIT * wait;
    const areOpen = () => holders.some(([other, its]) => transactions().get(other) === its);
    while (areOpen() && performance.now() < Math.min(until, deadline)) await nextEnd();
  }
}

module.exports = { besideHolders, holdersBeside, isBesideLockless, lockBesideHolders };
