// TypeORM counts the levels of its transactions for all its callers together, and changes the count only after an `await`.
// If two begin or end at once it loses count, and commits nothing more. So this has them begin and end one at a time.

const { AsyncResource } = require("node:async_hooks");
const path = require("node:path");
const { setTimeout: sleep } = require("node:timers/promises");
const { underWay } = require("./attempt");

const RUNNER = /[\\/]typeorm[\\/]driver[\\/]better-sqlite3[\\/]BetterSqlite3QueryRunner\.js$/;
const STEPS = ["startTransaction", "commitTransaction", "rollbackTransaction"];

// The connections to Pagefold that may be TypeORM's, each with what is known of it.
const watched = new WeakMap();
// For each, the end of the last turn that is under way or waiting.
const lastTurns = new WeakMap();
let hasLooked = false;

// Comes once no promise is left to run, and before the event loop goes on. An attempt must not take it for work of its own.
const lull = AsyncResource.bind(() => new Promise((resolve) => queueMicrotask(() => process.nextTick(resolve))));

function inTurn(step) {
  return function (...args) {
    const db = this.driver?.databaseConnection;
    if (!watched.has(db)) return step.apply(this, args);
    let letNextGo;
    const turn = new Promise((resolve) => (letNextGo = resolve));
    const endTurn = () => {
      if (lastTurns.get(db) === turn) lastTurns.delete(db);
      letNextGo();
    };
    const run = async () => {
      // Only a subscriber makes a step last longer, and that may be waiting for the next. Nor may requests pile up behind it, or they would overlap.
      lull().then(endTurn);
      try {
        return await step.apply(this, args);
      } finally {
        endTurn();
      }
    };
    const before = lastTurns.get(db);
    lastTurns.set(db, turn);
    return before ? before.then(run) : run();
  };
}

// A request that can't come back later waits here for another's transaction to end.
function afterAnothers(start) {
  return function (...args) {
    const connection = watched.get(this.driver?.databaseConnection);
    if (connection) connection.isTypeORM = true;
    const tryStart = () => (connection?.mustWait() ? sleep(1).then(tryStart) : start.apply(this, args));
    return tryStart();
  };
}

// TypeORM puts a new row's id into the object that it has saved, which may be a request's body. If the attempt loses, that id
// goes to the winner, and the next `save` would overwrite the winner's row. So what `method` changes is undone before a repeat.
function undoable(method, entitiesOf) {
  return function (...args) {
    const attempts = underWay().filter((it) => !it.hasEffects);
    if (!attempts.length || !watched.has(this.queryRunner?.driver?.databaseConnection)) return method.apply(this, args);
    const fields = entitiesOf(this, ...args).flatMap(({ entity, metadata }) =>
      metadata.columns.filter((it) => entity && !it.isVirtual).map((column) => ({ entity, column, before: valueOf(entity, column) })),
    );
    const noteChanges = () => {
      for (const { entity, column, before } of fields) {
        const after = valueOf(entity, column);
        if (after === before) continue;
        const undo = () => valueOf(entity, column) === after && column.setEntityValue(entity, before);
        for (const attempt of attempts) attempt.undo.push(undo);
      }
    };
    const outcome = method.apply(this, args);
    return outcome instanceof Promise ? outcome.finally(noteChanges) : (noteChanges(), outcome);
  };
}

// The column's own `getEntityValue` would give a related object's id in place of the copy.
const valueOf = (entity, column) =>
  [...(column.embeddedMetadata?.parentPropertyNames ?? []), column.propertyName].reduce((it, name) => it?.[name], entity);

// An entity keeps a lazy relation once that has been loaded. A repeat must load its own, or it would save a stale copy.
function forgettable(load) {
  return function (relation, entity, ...rest) {
    const keys = ["", "has_", "promise_"].map((prefix) => `__${prefix}${relation.propertyName}__`);
    if (relation.isLazy && keys.every((key) => entity?.[key] === undefined)) {
      for (const attempt of underWay()) attempt.undo.push(() => keys.forEach((key) => delete entity?.[key]));
    }
    return load.call(this, relation, entity, ...rest);
  };
}

// Where TypeORM changes the objects of `save` and `remove`, those of `insert`, and those with lazy relations.
function watchEntities(folder) {
  const replace = (file, name, wrapper) => {
    const methods = require.cache[path.join(folder, `${file}.js`)]?.exports[path.basename(file)]?.prototype;
    if (methods?.[name]) methods[name] = wrapper(methods[name]);
  };
  const wrap = (file, name, entitiesOf) => replace(file, name, (method) => undoable(method, entitiesOf));
  replace("query-builder/RelationLoader", "load", forgettable);
  wrap("persistence/SubjectExecutor", "updateSpecialColumnsInPersistedEntities", (it) => it.allSubjects);
  wrap("query-builder/ReturningResultsEntityUpdator", "insert", (it, _, entities) =>
    entities.map((entity) => ({ entity, metadata: it.expressionMap.mainAlias.metadata })),
  );
}

// Comes before any statement. This one is TypeORM's first on a connection, so by then the program has loaded it.
function watchTypeORM(connection, sql) {
  if (sql !== "PRAGMA foreign_keys = ON" || !connection.isPagefold()) return;
  watched.set(connection.db, connection);
  if (hasLooked) return;
  for (const file of Object.keys(require.cache ?? {}).filter((it) => RUNNER.test(it))) {
    const runners = require.cache[file].exports.BetterSqlite3QueryRunner?.prototype;
    for (const name of STEPS) if (runners?.[name]) runners[name] = inTurn(runners[name]);
    if (runners?.startTransaction) runners.startTransaction = afterAnothers(runners.startTransaction);
    watchEntities(path.join(file, "../../.."));
    hasLooked = true;
  }
}

module.exports = { watchTypeORM };
