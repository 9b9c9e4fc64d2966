// A process has one thread, and a wait inside SQLite stops all of its requests. So once a database is known to be stuck or
// overloaded, its transactions wait here, and only one at a time looks for a moment whether it serves again.

const { setTimeout: sleep } = require("node:timers/promises");
const { busy } = require("./errors");

/** @typedef {import("better-sqlite3").Database} Database */

// The looks take at most one part in so many of the process's time, for all databases together.
const SHARE = 10;
const [LONGEST_PAUSE_MS, LOOK_UP_EVERY_MS, FORGET_AFTER_MS] = [1000, 20, 10_000];

/**
 * By name, why a database is hindered, and when that was last seen.
 * @type {Map<string, { reason: string, seen: number }>}
 */
const hindered = new Map();
let nextLook = 0;

/** @param {Database} db */
function hindrance(db) {
  if (performance.now() > (hindered.get(db.name)?.seen ?? 0) + FORGET_AFTER_MS) hindered.delete(db.name);
  return hindered.get(db.name);
}

/**
 * Whether a transaction has to wait before it begins. It is busy once its time is over.
 * @param {Database} db
 * @param {number} deadline
 */
function isHindered(db, deadline) {
  const known = performance.now() < nextLook && hindrance(db);
  if (known && performance.now() >= deadline) throw busy(known.reason);
  return Boolean(known);
}

const pause = () => sleep(LOOK_UP_EVERY_MS);

/**
 * Calls `begin`, which begins a transaction, and learns from how that goes.
 * @param {Database} db
 * @param {() => unknown} begin
 */
function beginUnlessHindered(db, begin) {
  const [known, began] = [hindrance(db), performance.now()];
  const timeout = known && db.pragma("busy_timeout", { simple: true });
  if (known) db.prepare("PRAGMA busy_timeout = 1");
  try {
    begin();
    hindered.delete(db.name);
  } catch (error) {
    if (db.open && db.pragma("pagefold_hindrance", { simple: true })) {
      const now = performance.now();
      hindered.set(db.name, { reason: String(db.pragma("pagefold_error", { simple: true })), seen: now });
      nextLook = now + Math.min((now - began) * SHARE, LONGEST_PAUSE_MS);
    } else {
      hindered.delete(db.name);
    }
    throw error;
  } finally {
    if (known) db.prepare(`PRAGMA busy_timeout = ${timeout}`);
  }
}

module.exports = { beginUnlessHindered, isHindered, pause };
