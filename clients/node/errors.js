// What an error says about whether anything was saved.

const SAVED = "PAGEFOLD_ALREADY_SAVED";
const PARTLY_SAVED = "PAGEFOLD_PARTLY_SAVED";
const SQLITE_BUSY = 5;

/** @param {string} message */
const busy = (message) => new (require("better-sqlite3").SqliteError)(message, "SQLITE_BUSY");

/**
 * SQLite's code, or nothing. It looks through the errors that an ORM has wrapped round the driver's.
 * @param {any} error
 * @returns {string}
 */
function codeOf(error) {
  if (!error || error.code === SAVED || error.code === PARTLY_SAVED) return "";
  // node:sqlite gives only the number.
  if (error.code === "ERR_SQLITE_ERROR") return (error.errcode & 0xff) === SQLITE_BUSY ? "SQLITE_BUSY" : "SQLITE_ERROR";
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
