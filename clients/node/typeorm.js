// TypeORM counts the levels of its transactions for all its callers together, and changes the count only after an `await`.
// If two begin or end at once it loses count, and commits nothing more. So this has them begin and end one at a time.

const { AsyncResource } = require("node:async_hooks");

const RUNNER = /[\\/]typeorm[\\/]driver[\\/]better-sqlite3[\\/]BetterSqlite3QueryRunner\.js$/;
const STEPS = ["startTransaction", "commitTransaction", "rollbackTransaction"];

// The connections to Pagefold that may be TypeORM's.
const watched = new WeakSet();
// For each, the end of the last turn that is under way or waiting.
const lastTurns = new WeakMap();
let hasLooked = false;

// Comes once no promise is left to run, and before the event loop goes on. An attempt must not take it for work of its own.
const lull = AsyncResource.bind(() => new Promise((resolve) => queueMicrotask(() => process.nextTick(resolve))));

function inTurn(step) {
  return function (...args) {
    const db = this.driver?.databaseConnection;
    if (!watched.has(db)) return step.apply(this, args);
    let letNextGo;
    const turn = new Promise((resolve) => (letNextGo = resolve));
    const endTurn = () => {
      if (lastTurns.get(db) === turn) lastTurns.delete(db);
      letNextGo();
    };
    const run = async () => {
      // Only a subscriber makes a step last longer, and that may be waiting for the next. Nor may requests pile up behind it, or they would overlap.
      lull().then(endTurn);
      try {
        return await step.apply(this, args);
      } finally {
        endTurn();
      }
    };
    const before = lastTurns.get(db);
    lastTurns.set(db, turn);
    return before ? before.then(run) : run();
  };
}

// Comes before any statement. This one is TypeORM's first on a connection, so by then the program has loaded it.
function watchTypeORM(connection, sql) {
  if (sql !== "PRAGMA foreign_keys = ON" || !connection.isPagefold()) return;
  watched.add(connection.db);
  if (hasLooked) return;
  for (const file of Object.keys(require.cache ?? {}).filter((it) => RUNNER.test(it))) {
    const runners = require.cache[file].exports.BetterSqlite3QueryRunner?.prototype;
    for (const name of STEPS) if (runners?.[name]) runners[name] = inTurn(runners[name]);
    hasLooked = true;
  }
}

module.exports = { watchTypeORM };
