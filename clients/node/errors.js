// What an error says about whether anything was saved.

const Database = require("better-sqlite3");

const SAVED = "PAGEFOLD_ALREADY_SAVED";
const PARTLY_SAVED = "PAGEFOLD_PARTLY_SAVED";

/** @param {string} message */
const busy = (message) => new Database.SqliteError(message, "SQLITE_BUSY");

/**
 * SQLite's code, or nothing. It looks through the errors that an ORM has wrapped round the driver's.
 * @param {any} error
 * @returns {string}
 */
function codeOf(error) {
  if (!error || error.code === SAVED || error.code === PARTLY_SAVED) return "";
  return String(error.code).startsWith("SQLITE_") ? error.code : codeOf(error.cause ?? error.driverError ?? error.original);
}

/** @param {unknown} error */
const isBusy = (error) => codeOf(error).startsWith("SQLITE_BUSY");

/**
 * What to throw for an error that has come after a commit. One of SQLite's would say that nothing was saved.
 * @param {unknown} cause
 */
const afterCommit = (cause) =>
  codeOf(cause) ? Object.assign(new Error("the transaction is saved, but a statement after its commit has failed", { cause }), { code: SAVED }) : cause;

/** @param {unknown} cause */
const partlySaved = (cause) =>
  Object.assign(new Error("the function has committed a part of its work by itself, and the rest is not saved", { cause }), { code: PARTLY_SAVED });

module.exports = { afterCommit, busy, codeOf, isBusy, partlySaved };
