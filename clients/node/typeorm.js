// TypeORM counts the levels of its transactions for all its callers together, and changes the count only after an `await`.
// If two begin or end at once it loses count, and commits nothing more. So this has them begin and end one at a time.
// It also keeps the count right after a step has failed.

const { afterCommit, busy } = require("./errors");
const { Line, enclosing, goOnInside } = require("./nesting");
const { NO_WRITE, currentRequest } = require("./requests");

/**
 * @typedef {object} Runner
 * @property {{ databaseConnection: import("better-sqlite3").Database }} driver
 * @property {number} transactionDepth
 * @property {boolean} isTransactionActive
 * @typedef {(this: Runner, ...args: unknown[]) => Promise<unknown>} Step
 */

const RUNNER = /[\\/]typeorm[\\/]driver[\\/]better-sqlite3[\\/]BetterSqlite3QueryRunner\.js$/;
const OF_A_STEP = /^(BEGIN|COMMIT|ROLLBACK|RELEASE|SAVEPOINT|PRAGMA read_uncommitted)\b/;

/**
 * The connections to Pagefold that may be TypeORM's, each with the end of the last step that is under way or waiting.
 * @type {WeakMap<object, Promise<unknown> | undefined>}
 */
const lastSteps = new WeakMap();
/** @type {WeakSet<object>} */
const wrapped = new WeakSet();
/**
 * The runners whose last COMMIT has failed, and that the program has not yet rolled back.
 * @type {WeakSet<Runner>}
 */
const losers = new WeakSet();
/**
 * Of those, the one whose transaction a connection is still counted to be in.
 * @type {WeakMap<object, Runner>}
 */
const unended = new WeakMap();
/**
 * Who has begun each level of a connection's transaction, from the outside in.
 * @type {WeakMap<object, Runner[]>}
 */
const levels = new WeakMap();
/**
 * How many of a runner's levels have been rolled back with one outside them. Nothing succeeds there until it has rolled each back.
 * @type {WeakMap<Runner, number>}
 */
const undone = new WeakMap();
/**
 * The runners that have asked for a transaction, and so mean no other by their rollback. Each has its number of starts under way.
 * @type {WeakMap<Runner, number>}
 */
const starters = new WeakMap();
/**
 * How many levels a runner had before those starts.
 * @type {WeakMap<Runner, number>}
 */
const bases = new WeakMap();
/**
 * How many levels each has committed.
 * @type {WeakMap<Runner, number>}
 */
const commits = new WeakMap();
/**
 * How often each has begun to roll back.
 * @type {WeakMap<Runner, number>}
 */
const rollbacks = new WeakMap();
/**
 * The runners that are rolling their last level back, or have just done so, until no promise is ready to run.
 * @type {WeakMap<Runner, "under way" | "done" | "released">}
 */
const endings = new WeakMap();
/** Marks the code that a rollback runs, which is its subscribers. */
const IN_ROLLBACK = {};
// `transaction(fn)` releases its runner within so many turns of the promise queue after its rollback.
const TURNS_TO_RELEASE = 8;
/**
 * The requests under `retry` of which a transaction has had to wait for another.
 * @type {WeakSet<object>}
 */
const overlapping = new WeakSet();
/** @type {WeakMap<object, Line>} */
const lines = new WeakMap();
/**
 * Whose start is under way on a connection. A subscriber can hold it up before TypeORM counts it.
 * @type {WeakMap<object, Runner>}
 */
const starting = new WeakMap();
/**
 * The connections whose transaction an error has rolled back. An empty one stands in for it, until TypeORM has rolled back too.
 * @type {WeakSet<object>}
 */
const lost = new WeakSet();
const LONGEST_WAIT_MS = 10_000;
const UNDONE = "the transaction began inside another on its connection, and has been rolled back with that";

/** @param {Runner} runner */
function levelsOf({ driver: { databaseConnection: db }, transactionDepth }) {
  const known = (levels.get(db) ?? []).slice(0, transactionDepth);
  levels.set(db, known);
  return known;
}

/**
 * Ends that transaction. TypeORM would take each later one for a part of it, and never commit.
 * @param {Runner} runner
 */
function endLost(runner) {
  const db = runner.driver.databaseConnection;
  if (!unended.delete(db) || runner.transactionDepth !== 1) return;
  if (db.inTransaction) db.exec("ROLLBACK");
  // The extension refuses writes until it has heard one.
  else if (db.open) db.exec("BEGIN; ROLLBACK");
  Object.assign(runner, { transactionDepth: 0, isTransactionActive: false });
}

/** @type {Record<string, (runner: Runner, step: () => Promise<unknown>) => Promise<unknown>>} */
const STEPS = {
  async startTransaction(runner, step) {
    endLost(runner);
    losers.delete(runner);
    endings.delete(runner);
    if (undone.get(runner)) throw busy(UNDONE);
    levelsOf(runner)[runner.transactionDepth] = runner;
    starting.set(runner.driver.databaseConnection, runner);
    await step().finally(() => starting.delete(runner.driver.databaseConnection)).catch((error) => {
      runner.isTransactionActive = runner.transactionDepth > 0;
      throw error;
    });
  },
  async commitTransaction(runner, step) {
    if (undone.get(runner)) throw busy(UNDONE);
    const isOutermost = runner.transactionDepth === 1;
    const begun = levelsOf(runner);
    await step().catch((error) => {
      if (isOutermost && runner.transactionDepth === 0) throw afterCommit(error);
      if (isOutermost && error?.query === "COMMIT") {
        losers.add(runner);
        unended.set(runner.driver.databaseConnection, runner);
        setImmediate(endLost, runner);
      }
      throw error;
    });
    commits.set(runner, (commits.get(runner) ?? 0) + 1);
    if (begun.includes(runner)) begun.splice(begun.lastIndexOf(runner), 1);
  },
  async rollbackTransaction(runner, step) {
    const db = runner.driver.databaseConnection;
    // Whatever transaction is open now is another's.
    const owed = undone.get(runner);
    if (owed) undone.set(runner, owed - 1);
    if (owed || (losers.delete(runner) && unended.get(db) !== runner)) return undefined;
    const begun = levelsOf(runner);
    if (starters.has(runner) && begun.length > 0 && !begun.includes(runner)) return undefined;
    unended.delete(db);
    rollbacks.set(runner, (rollbacks.get(runner) ?? 0) + 1);
    if (begun.filter((it) => it === runner).length === 1 && !endings.has(runner)) endings.set(runner, "under way");
    // TypeORM would undo the innermost level in place of this one, and tell nobody.
    const inner = begun.slice(begun.lastIndexOf(runner) + 1 || begun.length);
    inner.forEach((it) => undone.set(it, (undone.get(it) ?? 0) + 1));
    const depth = runner.transactionDepth - inner.length;
    try {
      for (let left = inner.length; left > 0; left--) await step();
      return await step();
    } catch (error) {
      // A subscriber's write fails in a lost transaction, which must end all the same.
      if (lost.has(db)) runner.transactionDepth = Math.min(runner.transactionDepth, Math.max(depth - 1, 1));
      if (!db.inTransaction || (lost.has(db) && depth === 1)) unended.set(db, runner), endLost(runner);
      throw error;
    }
  },
};

/**
 * Whether a step would act on no level but its caller's. A commit under another's level would only release that.
 * @param {string} name
 * @param {Runner} runner
 * @param {object[]} owners The runner, and those whose transactions have called it.
 */
function isClear(name, runner, owners) {
  const db = runner.driver.databaseConnection;
  const begun = openLevels(runner);
  if (name === "startTransaction" && !owners.includes(starting.get(db) ?? runner)) return false;
  const innermost = begun.at(-1);
  if (!innermost || !db.inTransaction || unended.has(db) || undone.get(runner)) return true;
  if (name === "startTransaction") return owners.includes(innermost);
  return name === "rollbackTransaction" || innermost === runner || !begun.includes(runner);
}

/** @param {(value?: unknown) => void} then Is called once no promise is ready to run. */
const afterReadyPromises = (then) => queueMicrotask(() => process.nextTick(then));

/**
 * @param {object} db
 * @param {() => Promise<boolean>} step
 */
function inTurn(db, step) {
  let letNextGo = () => {};
  const turn = new Promise((resolve) => (letNextGo = () => resolve(undefined)));
  const endTurn = () => {
    if (lastSteps.get(db) === turn) lastSteps.set(db, undefined);
    letNextGo();
  };
  const run = () => {
    // Only a subscriber makes a step outlast the promises that are ready to run, and that may be waiting for the next step.
    afterReadyPromises(endTurn);
    return step().finally(endTurn);
  };
  const before = lastSteps.get(db);
  lastSteps.set(db, turn);
  return before ? before.then(run) : run();
}

/**
 * Makes a step once it may go.
 * @param {object} db
 * @param {object} kind Those of one kind wait for the same thing.
 * @param {() => boolean} mayGo
 * @param {() => Promise<unknown>} step
 * @param {() => void} [onWaiting]
 */
async function inLine(db, kind, mayGo, step, onWaiting) {
  const line = lines.get(db) ?? new Line();
  lines.set(db, line);
  const attempt = () => inTurn(db, async () => mayGo() && step().then(() => true));
  if (await attempt().finally(() => line.move())) return;
  onWaiting?.();
  await line.wait(kind, mayGo, attempt, LONGEST_WAIT_MS);
}

/**
 * Those whose transactions have called the running code, and then the runner.
 * @param {Runner} runner
 */
const ownersOf = (runner) => [...(levels.get(runner.driver.databaseConnection) ?? []).filter((it) => enclosing.getStore()?.includes(it)), runner];

/** @param {Runner} runner */
const openLevels = (runner) => (levels.get(runner.driver.databaseConnection) ?? []).slice(0, runner.transactionDepth);

/**
 * @param {string} name
 * @param {Step} step
 * @param {(typeof STEPS)[string]} around
 * @returns {Step}
 */
function wrap(name, step, around) {
  return function (...args) {
    const db = this.driver.databaseConnection;
    if (!lastSteps.has(db)) return step.apply(this, args);
    const owners = ownersOf(this);
    const run = () => around(this, () => step.apply(this, args));
    const end = () => inLine(db, run, () => isClear(name, this, owners), run);
    if (name === "commitTransaction") return enclosing.run(owners, end);
    if (name === "rollbackTransaction") {
      return enclosing.run([...owners, IN_ROLLBACK], end).finally(() => {
        if (endings.get(this) !== "under way") return;
        endings.set(this, "done");
        afterReadyPromises(() => endings.get(this) !== "under way" && endings.delete(this));
      });
    }
    // A start that comes before the same runner's last one has returned is no part of that.
    const ownLevels = () => openLevels(this).filter((it) => it === this).length;
    const most = starters.get(this) && !enclosing.getStore()?.includes(this) ? (bases.get(this) ?? 0) : Infinity;
    if (!starters.get(this)) bases.set(this, ownLevels());
    const mayGo = () => ownLevels() <= most && isClear(name, this, owners);
    // The first starts of runners that were called from the same transaction all wait for the same thing.
    const kind = starters.has(this) ? mayGo : (owners.at(-2) ?? db);
    const request = currentRequest();
    const count = (/** @type {number} */ more) => starters.set(this, (starters.get(this) ?? 0) + more);
    count(1);
    return goOnInside(owners, () => inLine(db, kind, mayGo, run, () => request && overlapping.add(request)).finally(() => count(-1)));
  };
}

/**
 * Whether the running code is known to be no part of whichever transaction is open, unless it is one of its owners.
 * Any other joins that as on a local file, since it may be a queue's job that the transaction awaits.
 */
const isOverlapping = () => overlapping.has(currentRequest() ?? {});

/**
 * Stands in for a runner's `query`. A write waits while another's level is open, with which it could be rolled back.
 * @param {Runner} runner
 * @param {Step} query
 * @param {unknown[]} args
 */
async function queryInOwnLevel(runner, query, args) {
  // The other items of a `Promise.all` go on after one has failed. Their writes would be saved without the rest.
  if (endings.has(runner) && !NO_WRITE.test(String(args[0])) && !enclosing.getStore()?.includes(IN_ROLLBACK)) {
    for (let turn = 0; turn < TURNS_TO_RELEASE && endings.get(runner) === "done"; turn++) await null;
    if ((endings.get(runner) ?? "done") !== "done") throw busy("the transaction has been rolled back, and this write is not saved");
  }
  const [db, sql, owners] = [runner.driver.databaseConnection, String(args[0]), ownersOf(runner)];
  const home = openLevels(runner).filter((it) => owners.includes(it)).at(-1);
  if (OF_A_STEP.test(sql) || !(home || isOverlapping())) return query.apply(runner, args);
  const isWrite = !NO_WRITE.test(sql);
  const [committed, rolledBack] = home ? [commits.get(home), rollbacks.get(home)] : [];
  let hasWaited = false;
  const isOvertaken = () => hasWaited || (isWrite && home !== undefined && rollbacks.get(home) !== rolledBack);
  const isHomeless = () => isOvertaken() && home !== undefined && !openLevels(runner).includes(home) && commits.get(home) === committed;
  const mayGo = () => !isWrite || isHomeless() || isClear("startTransaction", runner, owners);
  /** @type {unknown} */
  let result;
  const send = async () => {
    if (isHomeless() || undone.get(runner)) throw busy(UNDONE);
    result = await query.apply(runner, args);
  };
  // A read takes its turn too, and so stays behind the writes before it.
  await inLine(db, home ?? db, mayGo, send, () => (hasWaited = true));
  return result;
}

/**
 * Gives each transaction that a manager nests, or begins beside another of its own, a runner to itself. They then take turns.
 * @param {any} manager
 * @param {Runner} runner
 */
function nestApart(manager, runner) {
  const plain = manager?.transaction;
  if (!plain) return manager;
  const isOpen = () => openLevels(runner).includes(runner);
  const apart = (/** @type {unknown[]} */ ...args) => plain.apply((manager.dataSource ?? manager.connection).createEntityManager(), args);
  let isInUse = false;
  manager.transaction = (/** @type {unknown[]} */ ...args) => {
    const work = args.at(-1);
    if (typeof work !== "function") return plain.apply(manager, args);
    if (isInUse && !(isOpen() && enclosing.getStore()?.includes(runner))) return apart(...args);
    if (!isOpen()) return (isInUse = true), plain.apply(manager, args).finally(() => (isInUse = false));
    const inside = (/** @type {unknown} */ its) => (isOpen() ? work(its) : Promise.reject(busy(UNDONE)));
    return enclosing.run([...(enclosing.getStore() ?? []), runner], () => apart(...args.slice(0, -1), inside));
  };
  return manager;
}

/**
 * A nested transaction's manager as the program sees it. Its runner is the outermost one's, as is that of its events.
 * @param {object} manager
 * @param {Runner} outermost
 */
function showingRunner(manager, outermost) {
  return new Proxy(manager, {
    get(_, name) {
      const value = name === "queryRunner" ? outermost : Reflect.get(manager, name);
      return typeof value === "function" && name !== "constructor" ? value.bind(manager) : value;
    },
  });
}

/**
 * A driver gives all its callers the same runner. Each gets a proxy of its own instead, so that we can tell them apart.
 * @param {{ createQueryRunner(...args: unknown[]): Runner }} drivers
 */
function tellCallersApart(drivers) {
  const { createQueryRunner } = drivers;
  drivers.createQueryRunner = function (...args) {
    const runner = createQueryRunner.apply(this, args);
    if (!lastSteps.has(runner.driver.databaseConnection)) return runner;
    /** @type {object | undefined} */
    let manager;
    /** @type {Runner} */
    const proxy = new Proxy(runner, {
      get(_, name) {
        if (name === "query" && undone.get(proxy)) return () => Promise.reject(busy(UNDONE));
        const value = (name === "manager" && manager) || Reflect.get(runner, name);
        if (name === "query") return (/** @type {unknown[]} */ ...args) => queryInOwnLevel(proxy, value, args);
        if (name === "release" && endings.get(proxy) === "done") endings.set(proxy, "released");
        // `save` then begins a transaction of its own.
        if (name === "isTransactionActive" && isOverlapping()) return value && ownersOf(proxy).some((it) => openLevels(runner).includes(it));
        if (name !== "broadcaster" && name !== "manager") return value;
        // Subscribers match events by their runner, and on a local file all in one transaction have the same.
        const begun = openLevels(runner);
        if (name === "broadcaster") return Object.create(value, { queryRunner: { value: begun[0] ?? proxy } });
        return value && begun.indexOf(proxy) > 0 ? showingRunner(value, begun[0]) : value;
      },
      set(_, name, value) {
        if (name === "manager") manager = nestApart(value, proxy);
        return Reflect.set(runner, name, value);
      },
    });
    return proxy;
  };
}

/**
 * @param {any} runners The prototype of TypeORM's query runners.
 * @param {any} drivers That of its drivers.
 */
function adopt(runners, drivers) {
  if (!runners || wrapped.has(runners)) return;
  wrapped.add(runners);
  if (drivers) tellCallersApart(drivers);
  for (const [name, around] of Object.entries(STEPS)) runners[name] = wrap(name, runners[name], around);
}

/**
 * A bundled TypeORM is in no list of modules. But its driver stores the new connection before the event loop's next turn,
 * and for so long a setter shows us who that is.
 */
function awaitDriver() {
  const name = "databaseConnection";
  /**
   * @this {any}
   * @param {object} value
   */
  function set(value) {
    Object.defineProperty(this, name, { configurable: true, writable: true, enumerable: true, value });
    const isDriver = lastSteps.has(value) && this.options?.type === "better-sqlite3" && this.createQueryRunner;
    if (isDriver) adopt(Object.getPrototypeOf(this.createQueryRunner()), Object.getPrototypeOf(this));
  }
  if (name in Object.prototype || !Reflect.defineProperty(Object.prototype, name, { configurable: true, set })) return;
  setImmediate(() => Reflect.deleteProperty(Object.prototype, name));
}

/**
 * Comes as TypeORM may be setting a connection up, so by then the program has loaded it.
 * @param {object} db
 */
function watchTypeORM(db) {
  if (!lastSteps.has(db)) lastSteps.set(db, undefined);
  for (const file of Object.keys(require.cache ?? {}).filter((it) => RUNNER.test(it))) {
    const drivers = require.cache[file.replace(/QueryRunner\.js$/, "Driver.js")]?.exports.BetterSqlite3Driver?.prototype;
    adopt(require.cache[file]?.exports.BetterSqlite3QueryRunner?.prototype, drivers);
  }
  awaitDriver();
}

/**
 * Comes when an error has rolled a transaction back. If that is TypeORM's, its next SAVEPOINT would begin one that nobody ends,
 * and its COMMIT would confirm that. So this says how to begin an empty one with the same levels.
 * @param {object} db
 */
function standInFor(db) {
  const depth = levels.get(db)?.[0]?.transactionDepth ?? 0;
  if (depth === 0 && !starting.has(db)) return undefined;
  // One more, since TypeORM counts a level only after it has begun.
  return ["BEGIN TRANSACTION readonly", ...Array.from({ length: depth }, (_, it) => `SAVEPOINT typeorm_${it + 1}`)].join("; ");
}

/** @param {object} db */
const mayBeTypeORMs = (db) => lastSteps.has(db);

module.exports = { lost, mayBeTypeORMs, standInFor, watchTypeORM };
