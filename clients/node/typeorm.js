// Finds TypeORM, and has it give each caller a query runner of its own on connections to Pagefold.

const { currentScope, homeOf, joining } = require("./callers");
const { Levels } = require("./nesting");
const { currentRequest } = require("./requests");
const { MAY_BEGIN, runnerOfOneCaller } = require("./runner");

const DRIVER = /[\\/]typeorm[\\/]driver[\\/]better-sqlite3[\\/]BetterSqlite3Driver\.js$/;
// A manager's methods that begin a transaction, and end it.
const TRANSACTING = ["transaction", "save", "remove", "softRemove", "recover"];

/**
 * The connections to Pagefold that may be TypeORM's.
 * @type {WeakMap<object, Levels>}
 */
const connections = new WeakMap();
/** @type {WeakSet<object>} */
const wrapped = new WeakSet();

/**
 * @param {any} managers The prototype of TypeORM's entity managers.
 * @param {ReturnType<typeof runnerOfOneCaller>} Runner
 */
function followCalls(managers, Runner) {
  for (const name of TRANSACTING) {
    const plain = managers[name];
    managers[name] = function (/** @type {unknown[]} */ ...args) {
      const source = this.dataSource ?? this.connection;
      const given = this.queryRunner ?? (connections.has(source.driver.databaseConnection) && source.createQueryRunner());
      if (!(given instanceof Runner)) return plain.apply(this, args);
      const [isOfSource, readsToWrite] = [!this.queryRunner, name !== "transaction"];
      // A nested transaction's manager has the runner that its events name.
      const runner = isOfSource && !readsToWrite ? given.enclosing() : given;
      const how = { isOfSource, isNew: isOfSource && runner === given, readsToWrite };
      const withManager = (/** @type {unknown} */ it) => (typeof it === "function" && !readsToWrite ? () => it(runner.managerOfCall()) : it);
      return runner.call(() => plain.apply(isOfSource ? runner.manager : this, args.map(withManager)), how);
    };
  }
}

/**
 * A data source gives each statement a runner of its own, so those behind a BEGIN can find it only by their request.
 * @param {any} sources The prototype of TypeORM's data sources.
 */
function followBegins(sources) {
  const plain = sources.query;
  sources.query = function (/** @type {[string, unknown?, unknown?]} */ ...args) {
    const [sent, levels, request] = [plain.apply(this, args), connections.get(this.driver.databaseConnection), currentRequest()];
    if (!levels || args[2] || !MAY_BEGIN.test(args[0]) || (!request && joining.has(this))) return sent;
    if (request) levels.extendLine(request, sent);
    else levels.refuseBehind(sent);
    // A failure that the program ignores is still reported as unhandled.
    return sent.finally(() => {});
  };
}

/** @param {any} drivers The prototype of TypeORM's drivers for better-sqlite3. */
function adopt(drivers) {
  if (!drivers || wrapped.has(drivers)) return;
  wrapped.add(drivers);
  const { afterConnect, createQueryRunner } = drivers;
  /** @type {ReturnType<typeof runnerOfOneCaller> | undefined} */
  let Runner;
  drivers.createQueryRunner = function (/** @type {unknown[]} */ ...args) {
    const [shared, levels] = [createQueryRunner.apply(this, args), connections.get(this.databaseConnection)];
    if (!levels) return shared;
    levels.source = this.dataSource ?? this.connection;
    Runner ??= runnerOfOneCaller(shared.constructor);
    const runner = new Runner(shared, levels);
    if (levels.refusedBegin) levels.lines.set(runner, levels.refusedBegin);
    return runner;
  };
  drivers.afterConnect = function () {
    const managers = Object.getPrototypeOf((this.dataSource ?? this.connection).createEntityManager());
    const Runner = connections.has(this.databaseConnection) && this.createQueryRunner().constructor;
    if (Runner && !wrapped.has(managers)) wrapped.add(managers), followCalls(managers, Runner);
    const sources = Object.getPrototypeOf(this.dataSource ?? this.connection);
    if (Runner && !wrapped.has(sources)) wrapped.add(sources), followBegins(sources);
    return afterConnect.call(this);
  };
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
    const isDriver = connections.has(value) && this.options?.type === "better-sqlite3" && this.createQueryRunner;
    if (isDriver) adopt(Object.getPrototypeOf(this));
  }
  if (name in Object.prototype || !Reflect.defineProperty(Object.prototype, name, { configurable: true, set })) return;
  setImmediate(() => Reflect.deleteProperty(Object.prototype, name));
}

/**
 * Comes as TypeORM may be setting a connection up, so by then the program has loaded it.
 * @param {import("better-sqlite3").Database} db
 */
function watchTypeORM(db) {
  if (!connections.has(db)) connections.set(db, new Levels(db));
  for (const file of Object.keys(require.cache ?? {}).filter((it) => DRIVER.test(it))) adopt(require.cache[file]?.exports.BetterSqlite3Driver?.prototype);
  awaitDriver();
}

/**
 * Comes when a transaction has ended, which TypeORM may not have asked for.
 * @param {object} db
 */
function noteEndOf(db) {
  const levels = connections.get(db);
  if (levels?.innermost.depth) queueMicrotask(() => levels.noticeEnd());
}

/**
 * Comes when an error has rolled a transaction back.
 * @param {object} db
 */
const noteLossOf = (db) => connections.get(db)?.rollBackAll();

/**
 * Comes before a write, which may have gone past TypeORM. It is busy in the code of a transaction that has been lost.
 * @param {object} db
 */
function checkNotLost(db) {
  const levels = connections.get(db);
  if (levels) homeOf(currentScope(), levels.none, true);
}

/** @param {object} db */
const mayBeTypeORMs = (db) => connections.has(db);

module.exports = { checkNotLost, mayBeTypeORMs, noteEndOf, noteLossOf, watchTypeORM };
