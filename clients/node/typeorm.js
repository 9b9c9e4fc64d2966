// TypeORM counts the levels of its transactions for all its callers together, and changes the count only after an `await`.
// If two begin or end at once it loses count, and commits nothing more. So this has them begin and end one at a time.

const { setImmediate: nextTurn } = require("node:timers/promises");

const RUNNER = /[\\/]typeorm[\\/]driver[\\/]better-sqlite3[\\/]BetterSqlite3QueryRunner\.js$/;
const STEPS = ["startTransaction", "commitTransaction", "rollbackTransaction"];

// For each query runner, the end of the last step that is under way or waiting.
const lastSteps = new WeakMap();
let hasLooked = false;

function inTurn(step) {
  return function (...args) {
    const run = () => step.apply(this, args);
    const before = lastSteps.get(this);
    // A step ends in this turn of the event loop unless it has a subscriber, and that may be waiting for us.
    const outcome = before ? Promise.race([before, nextTurn()]).then(run) : run();
    const forget = () => lastSteps.get(this) === end && lastSteps.delete(this);
    const end = outcome.then(forget, forget);
    lastSteps.set(this, end);
    return outcome;
  };
}

// Comes before any statement. This one is TypeORM's first on a connection, so by then the program has loaded it.
function watchTypeORM(sql) {
  if (hasLooked || sql !== "PRAGMA foreign_keys = ON") return;
  for (const file of Object.keys(require.cache ?? {}).filter((it) => RUNNER.test(it))) {
    const runners = require.cache[file].exports.BetterSqlite3QueryRunner?.prototype;
    for (const name of STEPS) if (runners?.[name]) runners[name] = inTurn(runners[name]);
    hasLooked = true;
  }
}

module.exports = { watchTypeORM };
