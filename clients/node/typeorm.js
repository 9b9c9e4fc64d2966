// TypeORM counts the levels of its transactions for all its callers together, and changes the count only after an `await`.
// If two begin or end at once it loses count, and commits nothing more. So this has them begin and end one at a time.

/** @typedef {(this: { driver: { databaseConnection: object } }, ...args: unknown[]) => Promise<unknown>} Step */

const RUNNER = /[\\/]typeorm[\\/]driver[\\/]better-sqlite3[\\/]BetterSqlite3QueryRunner\.js$/;
const STEPS = ["startTransaction", "commitTransaction", "rollbackTransaction"];

/**
 * The connections to Pagefold that may be TypeORM's, each with the end of the last step that is under way or waiting.
 * @type {WeakMap<object, Promise<unknown> | undefined>}
 */
const lastSteps = new WeakMap();
/** @type {WeakSet<object>} */
const wrapped = new WeakSet();

/**
 * @param {Step} step
 * @returns {Step}
 */
function inTurn(step) {
  return function (...args) {
    const db = this.driver.databaseConnection;
    if (!lastSteps.has(db)) return step.apply(this, args);
    let letNextGo = () => {};
    const turn = new Promise((resolve) => (letNextGo = () => resolve(undefined)));
    const endTurn = () => {
      if (lastSteps.get(db) === turn) lastSteps.set(db, undefined);
      letNextGo();
    };
    const run = () => {
      // Only a subscriber makes a step outlast the promises that are ready to run, and that may be waiting for the next step.
      queueMicrotask(() => process.nextTick(endTurn));
      return step.apply(this, args).finally(endTurn);
    };
    const before = lastSteps.get(db);
    lastSteps.set(db, turn);
    return before ? before.then(run) : run();
  };
}

/**
 * Comes as TypeORM may be setting a connection up, so by then the program has loaded it.
 * @param {object} db
 */
function watchTypeORM(db) {
  if (!lastSteps.has(db)) lastSteps.set(db, undefined);
  for (const file of Object.keys(require.cache ?? {}).filter((it) => RUNNER.test(it))) {
    const runners = require.cache[file]?.exports.BetterSqlite3QueryRunner?.prototype;
    if (!runners || wrapped.has(runners)) continue;
    wrapped.add(runners);
    for (const name of STEPS) runners[name] = inTurn(runners[name]);
  }
}

module.exports = { watchTypeORM };
