// Which TypeORM transaction the running code is part of. See journal/typeorm-runner-for-each-caller.md.

const { AsyncLocalStorage, createHook } = require("node:async_hooks");
const { busy } = require("./errors");

/**
 * @typedef {import("./nesting").Level} Level
 *
 * @typedef {object} Call Of a method that may begin levels, and must end no others.
 * @property {object} runner
 * @property {Level} home The runner's level as it was called, or the failed one that it has begun itself.
 * @property {Level[]} begun Those that it has yet to end.
 * @property {boolean} [hasStarted] It has asked for a level.
 * @property {Level} [lost] The one whose commit has just failed.
 * @property {boolean} [isOver]
 * @property {boolean} [isQuery] It runs a statement of the program's.
 * @property {boolean} [readsToWrite] Its queries decide what it writes, so they must not see another's unsaved rows.
 * @property {boolean} [hasTurn] Its statement has been admitted, and has yet to run.
 * @property {Level} [undoes] It tells subscribers that this is about to be rolled back.
 * @property {(home: Level) => void} [step] Stands in for the statement that begins or ends a level.
 *
 * @typedef {object} Scope
 * @property {Call[]} calls From the outside in.
 * @property {Level[]} levels Those whose `startTransaction()` the code has awaited.
 */

const UNDONE = "the transaction that this is part of has been rolled back, and nothing of it is saved";

/** @type {AsyncLocalStorage<Scope>} */
const scopes = new AsyncLocalStorage();
/** @type {Scope | undefined} */
let handedOn;
const handOn = createHook({ init() {}, before: () => handedOn && scopes.enterWith(handedOn) });

/**
 * The data sources of `joinTransactions`. It gains programs whose transactions await a write through the data source, which would
 * wait for themselves. It is off because the context tells who started a write and not who awaits it, so a job's confirmed write
 * is undone too. Turn it on for such a program if no transaction starts a job. See journal/typeorm-runner-for-each-caller.md.
 * @type {WeakSet<object>}
 */
const joining = new WeakSet();

/** @type {typeof import("./index").joinTransactions} */
function joinTransactions(source) {
  if (typeof source?.createQueryRunner !== "function") throw new TypeError("joinTransactions takes a TypeORM data source");
  joining.add(source);
}

const currentScope = () => scopes.getStore() ?? { calls: [], levels: [] };

/**
 * @template R
 * @param {Call} call
 * @param {() => Promise<R>} work
 */
async function during(call, work) {
  const { calls, levels } = currentScope();
  try {
    return await scopes.run({ calls: [...calls.filter((it) => !it.isOver), call], levels }, work);
  } finally {
    call.isOver = true;
  }
}

/**
 * Has the code that awaits a promise go on inside other levels. `enterWith` alone would reach the caller's callers too.
 * @template R
 * @param {Promise<R>} promise
 * @param {() => Level[]} levels
 * @returns {Promise<R>}
 */
function goOnInside(promise, levels) {
  const { calls } = currentScope();
  handOn.enable();
  /** @type {Promise<R>} */
  const outcome = new Promise((resolve, reject) => {
    const handing = (/** @type {(value: any) => void} */ settle) => (/** @type {unknown} */ value) => {
      queueMicrotask(() => (handedOn = { calls, levels: levels() }));
      settle(value);
      queueMicrotask(() => (handedOn = undefined));
    };
    Promise.prototype.then.call(promise, handing(resolve), handing(reject));
  });
  // As for `await runner.rollbackTransaction().catch(…)`.
  const value = (/** @type {any} */ handler) => goOnInside(Promise.prototype.catch.call(outcome, handler), levels);
  return Object.defineProperty(outcome, "catch", { value });
}

/**
 * The level to which a statement belongs: its runner's, or one that is nested in the same transaction and whose code has sent it.
 * It is busy if that has failed. But code outlives a transaction, so one that its owner has given up binds only its own runner.
 * @param {Scope} scope
 * @param {Level} own
 * @param {boolean} joins The code of any transaction counts.
 */
function homeOf({ calls, levels }, own, joins = joining.has(own.levels.source)) {
  const isLeft = (/** @type {Level} */ level) => level.isGivenUp && !calls.some((it) => it.undoes === level && !level.end);
  let home = own.levels.none;
  for (const start of [own, ...levels, ...calls.flatMap((it) => [it.home, ...it.begun])]) {
    let open = (joins ? start.levels === own.levels : start.outermost === own.outermost) ? start : home;
    for (let level = open; level.parent; level = level.parent) {
      const hasFailed = level.end === "undone" || isLeft(level);
      if (hasFailed && (start === own || !(isLeft(level) || start.isGivenUp))) throw busy(UNDONE);
      if (level.end || isLeft(level)) open = level.parent;
    }
    if (open.depth > home.depth) home = open;
  }
  return home;
}

module.exports = { UNDONE, currentScope, during, goOnInside, homeOf, joinTransactions, joining };
