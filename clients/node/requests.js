// Whose statement is running, and whether it may write.

const { AsyncLocalStorage } = require("node:async_hooks");

/**
 * A call of a function under `retry`. Those that it makes itself share its `request`, and wait in its `line`.
 * @typedef {{ request: object, line: Promise<unknown>, isOver: boolean }} Turn
 */

const NO_WRITE = /^\s*(SELECT|BEGIN|COMMIT|END|ROLLBACK|RELEASE|SAVEPOINT|PRAGMA(?![^;]*\b(user_version|application_id)\b))\b[^;]*[;\s]*$/i;

/** @type {AsyncLocalStorage<Turn>} */
const turns = new AsyncLocalStorage();

function currentRequest() {
  const turn = turns.getStore();
  return turn?.isOver ? undefined : turn?.request;
}

module.exports = { NO_WRITE, currentRequest, turns };
