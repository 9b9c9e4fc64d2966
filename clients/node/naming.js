// Requests share connections, so a write may join another's transaction and be told that it is saved. Such a transaction must
// not lose a conflict. The extension therefore has `writers=one`, under which a write takes the lock, whatever driver or text began its
// transaction. With `writers: "many"`, a wrapper names those transactions `concurrent` that it knows nobody can join.

const { getEnvironmentData, setEnvironmentData } = require("node:worker_threads");

const UNNAMED_BEGIN = /^\s*BEGIN(\s+(?:DEFERRED|IMMEDIATE))?(?:\s+TRANSACTION)?(?=\s*(;|$))/i;
// What takes the place of a driver's usual busy timeout where all writers stand in one line.
const WAIT_IN_LINE_MS = 30_000;

// Workers and other copies of this package share it, as they share the extension.
const KEY = "pagefold.isLocking";
if (!getEnvironmentData(KEY)) setEnvironmentData(KEY, new SharedArrayBuffer(1));
const locking = new Uint8Array(/** @type {SharedArrayBuffer} */ (getEnvironmentData(KEY)));

const noteLocking = () => void Atomics.store(locking, 0, 1);

/** Whether the process has asked that all of its transactions take the lock. */
const isLocking = () => Atomics.load(locking, 0) === 1;

const hasManyWriters = () => process.env.PAGEFOLD_WRITERS === "many";

/**
 * @param {string} sql One that does not start with an unnamed BEGIN stays as it is.
 * @param {"concurrent" | "locked"} name
 */
const named = (sql, name) => sql.replace(UNNAMED_BEGIN, `BEGIN$1 TRANSACTION ${name}`);

module.exports = { UNNAMED_BEGIN, WAIT_IN_LINE_MS, hasManyWriters, isLocking, named, noteLocking };
