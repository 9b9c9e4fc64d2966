// One run of some work, and all that it starts.

const { AsyncLocalStorage, createHook, executionAsyncResource } = require("node:async_hooks");
const { setImmediate: nextTurn, setTimeout: sleep } = require("node:timers/promises");
const { SqliteError } = require("better-sqlite3");

const SETTLING_MS = 200;
const ABANDONED = "PAGEFOLD_ABANDONED";

// The attempts that the running code is part of, from the inside out. A promise or a timer can outlive them.
const current = new AsyncLocalStorage();
const lineage = () => current.getStore() ?? [];
const underWay = () => lineage().filter((attempt) => !attempt.isOver);
// Those that it still acts for.
const party = () => lineage().filter((attempt) => !attempt.isOver || attempt.isAbandoned);

class Attempt {
  // A statement got a busy error.
  hasLost = false;
  // It has done something, or may have, that must not be done twice.
  hasEffects = false;
  // It has failed, and will be repeated unless what is left of it has an effect first.
  isSettling = false;
  // Another attempt takes its place, so what is left of it must save nothing.
  isAbandoned = false;
  isOver = false;
  // The type of each of its timers, sockets and other requests of the system, by id.
  resources = new Map();
  // The connections on which it has begun a transaction that may still commit.
  transactions = new Set();

  // The connections that it has used.
  connections = new Set();
  // It was kept from having an effect, since one of its transactions could still have lost.
  needsLock = false;
  began = performance.now();
  // Functions that take back what an ORM has put into the program's objects, oldest first.
  undo = [];

  constructor({ hasAnswered, deadline }, takesLock) {
    Object.assign(this, { hasAnswered, deadline, takesLock });
  }

  run(work) {
    // A job that schedules its own next run must not keep all the earlier ones.
    return current.run([this, ...party()], work);
  }

  mayHaveSaved() {
    // What was saved outside any attempt may have been saved for this one, by a queue.
    return this.hasEffects || [...this.connections].some((connection) => connection.lastStrayCommit >= this.began);
  }

  // Whether an error would leave nothing half done.
  canFailWhole() {
    return !this.mayHaveSaved() && !this.hasAnswered();
  }

  canRepeat() {
    return this.canFailWhole() && performance.now() < this.deadline;
  }

  // Whether all that stands in the way of a repeat is a write outside any attempt, which was probably not for this one.
  isOnlyInDoubt() {
    return this.mayHaveSaved() && !this.hasEffects && !this.hasAnswered();
  }

  // Gives a failed attempt up for another, if that is safe. What it has started may be shared, as a timer that saves
  // every request's logs is, and so can't be kept from writing. It must end first.
  async abandon() {
    if (!this.canRepeat()) return false;
    this.isSettling = true;
    const hasSettled = () => this.isAbandoned || !(this.resources.size || this.transactions.size);
    await nextTurn();
    for (let waited = 0; !hasSettled() && waited < SETTLING_MS; waited++) await sleep(1);
    if (!(hasSettled() && this.canRepeat())) return false;
    this.isAbandoned = true;
    return true;
  }

  // Another branch of a `Promise.all` is about to have an effect. If nothing else stands in the way of a repeat, that need not.
  abandonEarly() {
    if (!this.isSettling || this.isOver || this.transactions.size || !this.canRepeat()) return;
    const isBranch = executionAsyncResource() instanceof Promise;
    if (isBranch && [...this.resources.values()].every((type) => type === "Immediate")) this.isAbandoned = true;
  }
}

// Whether the running code is left over from an attempt that is being repeated.
function isLeftOver() {
  for (const attempt of lineage()) attempt.abandonEarly();
  return lineage().some((attempt) => attempt.isAbandoned);
}

function markEffects(attempts) {
  for (const attempt of attempts) attempt.hasEffects = true;
}

// An effect beside a transaction that can still lose could leave the work half done. So that takes the lock, or else begins again under it.
// The lock would keep the work from writing the same database through another connection, so it goes on if the effect is in `database`.
function prepareEffect(database) {
  const isAtRisk = (connection) => connection.canLose() && connection.db.name !== database;
  for (const attempt of underWay()) {
    const atRisk = [...attempt.transactions].filter((it) => isAtRisk(it) && it.transaction.attempts[0] === attempt);
    const unlocked = atRisk.filter((it) => !it.takeLock());
    const isDoomed = unlocked.some(({ transaction }) => transaction.isStale && transaction.hasWritten);
    if (!(isDoomed || (unlocked.length && attempt.canRepeat()))) continue;
    attempt.hasLost = attempt.needsLock = true;
    for (const { transaction } of unlocked) transaction.hasFailed = true;
    throw busy("the transaction must begin again under the lock, before this has any effect");
  }
}

const busy = (message) => new SqliteError(message, "SQLITE_BUSY");

// Looks through the errors that an ORM has wrapped round the driver's.
function withCode(error, code) {
  if (!error || String(error.code).startsWith(code)) return error;
  return withCode(error.cause ?? error.driverError ?? error.original, code);
}

const isBusy = (error) => Boolean(withCode(error, "SQLITE_BUSY"));

// Node's `sqlite3`, which Sequelize uses, gives an `errno`. It may have committed before it failed, and we would not know.
const isUnwatched = (error) => withCode(error, "SQLITE_BUSY")?.errno !== undefined;

let areRefusalsCaught = false;

// The error that stops what is left of an abandoned attempt.
function refusal() {
  if (!areRefusalsCaught) catchRefusals();
  areRefusalsCaught = true;
  const message = "pagefold.retry has given up the attempt that this belongs to, and begun another";
  return Object.assign(new Error(message), { code: ABANDONED });
}

// Nobody may be waiting for that code, and our own error must not end the process. A listener would change what all others do.
function catchRefusals() {
  const { emit } = process;
  process.emit = function (...args) {
    const [event, error] = args;
    const isUncaught = event === "uncaughtException" || event === "unhandledRejection";
    if (!(isUncaught && withCode(error, ABANDONED))) return emit.apply(this, args);
    // The first warning opens standard error, which must not count as an attempt's own.
    current.run([], () => process.emitWarning(error));
    return true;
  };
}

// Knex's pool starts a timer at its first use, which only closes idle connections.
function isPoolTimer(type, resource) {
  return type === "Timeout" && resource._repeat && /\._startReaping\b/.test(new Error().stack);
}

const starters = new Map();
const resourceHook = createHook({
  init(id, type, trigger, resource) {
    const attempts = type === "PROMISE" ? [] : underWay();
    if (!attempts.length || isPoolTimer(type, resource)) return;
    starters.set(id, attempts);
    for (const attempt of attempts) attempt.resources.set(id, type);
  },
  destroy(id) {
    for (const attempt of starters.get(id) ?? []) attempt.resources.delete(id);
    starters.delete(id);
  },
});

module.exports = {
  Attempt,
  busy,
  isBusy,
  isLeftOver,
  isUnwatched,
  lineage,
  markEffects,
  party,
  prepareEffect,
  refusal,
  resourceHook,
  underWay,
};
