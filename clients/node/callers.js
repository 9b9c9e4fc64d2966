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
 * The level to which a statement belongs: the innermost of its runner's and of those whose code has sent it.
 * It is busy if that has failed. But code outlives a transaction, so one that its owner has given up binds only its own runner.
 * @param {Scope} scope
 * @param {Level} own
 */
function homeOf({ calls, levels }, own) {
  const isLeft = (/** @type {Level} */ level) => level.isGivenUp && !calls.some((it) => it.undoes === level && !level.end);
  let home = own.levels.none;
  for (const start of [own, ...levels, ...calls.flatMap((it) => [it.home, ...it.begun])]) {
    let open = start.levels === own.levels ? start : home;
    for (let level = open; level.parent; level = level.parent) {
      const hasFailed = level.end === "undone" || isLeft(level);
      if (hasFailed && (start === own || !(isLeft(level) || start.isGivenUp))) throw busy(UNDONE);
      if (level.end || isLeft(level)) open = level.parent;
    }
    if (open.depth > home.depth) home = open;
  }
  return home;
}

module.exports = { UNDONE, currentScope, during, goOnInside, homeOf };
