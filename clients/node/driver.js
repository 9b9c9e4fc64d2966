// An ORM does not say when it commits, so this wraps the methods of better-sqlite3 that run SQL, and tells the attempts.

const { createHook, executionAsyncId } = require("node:async_hooks");
const Database = require("better-sqlite3");
const { busy, isBusy, isLeftOver, lineage, markEffects, party, prepareEffect, refusal, underWay } = require("./attempt");
const { watchTypeORM } = require("./typeorm");

// The first that matches is a statement's kind. Several statements in one text are a `script`.
const KINDS = Object.entries({
  read: /^[\s(]*(SELECT|EXPLAIN|PRAGMA(?!.*\b(user_version|application_id)\s*[=(]))\b/is,
  begin: /^\s*BEGIN\b/i,
  savepoint: /^\s*SAVEPOINT\b/i,
  rollbackTo: /^\s*ROLLBACK\s+(TRANSACTION\s+)?TO\b/i,
  rollback: /^\s*ROLLBACK\b/i,
  commit: /^\s*(COMMIT|END)\b/i,
  write: /^/,
});
const SAVING = ["commit", "write", "script"];

// A script may go on after it.
const BEGIN = /^\s*BEGIN(\s+(DEFERRED|IMMEDIATE))?(?=(\s+TRANSACTION)?\s*(;|$))/i;
const LOCKS = /^\s*BEGIN\s+(IMMEDIATE|EXCLUSIVE)\b/i;

const WAYS_TO_BEGIN = ["default", "deferred", "immediate", "exclusive"];
const TAKE_LOCK = "PRAGMA pagefold_take_lock";
const LONGEST_HOLD_MS = 1500;
const MOST_PLACES = 10_000;
// A write beside an open query keeps that one's snapshot, and may never win.
const MOST_REPEATS = 20;
const IN_ANOTHERS = "the connection is in another request's transaction";
const OVERTAKEN = "another writer has got ahead of the transaction, so roll back and try again";

const { exec, prepare } = Database.prototype;
const scratch = new Database(":memory:");
const statements = Object.getPrototypeOf(scratch.prepare("SELECT 1"));
const { get } = statements;
scratch.close();

const connections = new WeakMap();
// The databases whose statements may call code of the program's that has effects.
const mayHaveEffects = new WeakSet();
// Those whose transaction has the lock by our choice, and not the program's.
const holders = new Set();
// The connection for which a function from `db.transaction` is about to begin. That can't await, so nobody joins it.
let beginsWithoutAwait = null;

// Whether any transaction that was begun at a place in the program has awaited. Only such a one can be joined.
const awaitsAt = new Map();
// Without a hook, the code that follows any `await` has the same id.
const promiseIds = createHook({ init() {} });

const kindOf = (sql) => KINDS.find(([, pattern]) => pattern.test(sql))[0];

// The calls that have led here, whatever the program has set for its own errors.
function here() {
  const { prepareStackTrace, stackTraceLimit } = Error;
  // That does not throw if `Error` is frozen.
  const set = (settings) => Object.entries(settings).forEach(([name, value]) => Reflect.set(Error, name, value));
  set({ prepareStackTrace: (_, calls) => calls.join(), stackTraceLimit: 20 });
  const { stack } = new Error();
  set({ prepareStackTrace, stackTraceLimit });
  return stack;
}

function learn(place, hasAwaited) {
  if (!hasAwaited && !awaitsAt.has(place)) promiseIds.enable();
  if (awaitsAt.size >= MOST_PLACES) awaitsAt.clear();
  awaitsAt.set(place, hasAwaited || awaitsAt.get(place) === true);
}

// What is known of a connection, which all the requests of a process may share.
class Connection {
  // The open transaction. Its `attempts` are those that began it, from the inside out. It `isLost` if its COMMIT was busy.
  // It `hasFailed` if we have thrown a busy error to have it rolled back.
  transaction = null;
  // The attempts whose transaction has failed, and whose driver has yet to roll it back.
  owedRollbacks = new WeakSet();
  // The attempts that have been refused a part in another's transaction, and have had none since.
  turnedAway = new WeakSet();
  // The attempts whose transaction we have ended for them, and that don't know it yet. `lastCutOff` is the latest.
  cutOff = new WeakSet();
  lastCutOff = null;
  // When code that is part of no attempt last saved something.
  lastStrayCommit = -Infinity;
  // Code that can't wait has met a request's transaction here. So those take the lock, and can be joined as on a local file.
  isShared = false;
  isWatchingForAwait = false;
  // TypeORM has begun a transaction here.
  isTypeORM = false;

  constructor(db) {
    this.db = db;
  }

  // Has `run` run `sql`, or what is to take its place.
  watch(kind, sql, run) {
    this.follow([]);
    for (const attempt of underWay()) attempt.connections.add(this);
    const cutOff = kind !== "read" && this.findCutOff(kind);
    if (cutOff) return this.answerCutOff(cutOff, kind, run);
    if (this.transaction?.isLost && this.hasMovedOn(kind)) this.rollBack();
    // TypeORM follows a refused SAVEPOINT with a ROLLBACK, which would end the other's transaction.
    if (kind.startsWith("rollback") && this.isTurnedAway()) throw this.turnAway();
    if (this.transaction?.isEvicted && this.concernsEvicted(kind)) return this.endEvicted(kind, run);
    if (this.isOwedRollback(kind) && !this.isOwn()) return run("SELECT 1");
    if (SAVING.includes(kind) || LOCKS.test(sql)) this.clearWay();
    if (kind !== "read") this.admit(kind);
    if (!this.transaction && kind === "write") return this.open(kind, sql, (sql) => this.runLoneWrite(() => run(sql)));
    if (!this.transaction) return this.open(kind, sql, run);
    // A first read that is expected to lead to a write would wait for the lock.
    if (kind === "read" && this.otherHolders().length) this.ask("PRAGMA schema_version");
    const result = this.report(kind, sql, run);
    if (kind === "savepoint") this.transaction.savepoints.add(sql);
    if (kind !== "read" && this.transaction) this.countGuests(kind, sql);
    return result;
  }

  // Runs a write outside a transaction, and again if it loses when its request can't be repeated. The extension does not do that
  // for one which calls a function. To take the lock would put most requests in one line.
  runLoneWrite(run) {
    const began = performance.now();
    for (let repeats = 0; repeats < MOST_REPEATS; repeats++) {
      try {
        return run();
      } catch (error) {
        const [attempt] = underWay();
        if (!isBusy(error) || !attempt || attempt.canFailWhole() || this.db.inTransaction || mayHaveEffects.has(this.db)) throw error;
        if (!this.hasManyWriters() || !(performance.now() - began < this.ask("PRAGMA busy_timeout"))) throw error;
      }
    }
    return run();
  }

  // Counts the savepoints that others have open in the transaction. If in doubt it counts too many.
  countGuests(kind, sql) {
    const { transaction } = this;
    if (kind === "rollbackTo" || lineage().includes(transaction.attempts[0])) return;
    if (kind === "write" && /^\s*RELEASE\b/i.test(sql)) transaction.guests = Math.max(transaction.guests - 1, 0);
    else if (/\bSAVEPOINT\b/i.test(sql)) transaction.guests++;
  }

  // Runs a statement that may begin a transaction. That must not lose if it can't be repeated, or may hold others' writes.
  open(kind, sql, run) {
    const [attempt] = underWay();
    // Knex's pool lends a connection to one transaction at a time.
    let isPrivate = beginsWithoutAwait === this.db || this.isKnex();
    beginsWithoutAwait = null;
    const canLock = (kind === "savepoint" || BEGIN.test(sql)) && this.hasManyWriters();
    const place = canLock && !attempt && !isPrivate ? here() : null;
    isPrivate ||= awaitsAt.get(place) === false;
    const mustLock = attempt?.mayHaveSaved() || attempt?.takesLock || (!isPrivate && (!attempt || this.isShared));
    const takesLock = canLock && mustLock && this.clearWay();
    try {
      const result = takesLock && BEGIN.test(sql) ? this.beginLocked(kind, sql, run) : this.report(kind, sql, run);
      // A script may have ended it too.
      if (place && !this.transaction) learn(place, false);
      return result;
    } finally {
      if (this.transaction) {
        Object.assign(this.transaction, { isPrivate, place, asyncId: executionAsyncId() });
        if (place) this.watchForAwait();
        if (takesLock && kind === "savepoint") this.takeLock();
        if (takesLock && this.transaction.isLocked) this.hold(!LOCKS.test(sql));
      }
    }
  }

  // A transaction that is still open once the running code has returned can be joined.
  watchForAwait() {
    if (this.isWatchingForAwait) return;
    this.isWatchingForAwait = true;
    queueMicrotask(() => {
      this.isWatchingForAwait = false;
      this.follow([]);
      if (!this.transaction?.place) return;
      learn(this.transaction.place, true);
      this.transaction.isPrivate = false;
    });
  }

  beginLocked(kind, sql, run) {
    try {
      return this.report(kind, sql.replace(BEGIN, "BEGIN EXCLUSIVE"), run);
    } catch (error) {
      // A plain BEGIN never fails on a file. If it does, TypeORM believes for ever that it is in a transaction, and begins none.
      const isPlain = kind === "begin" && !LOCKS.test(sql);
      if (this.transaction || !(isPlain || String(error.code).startsWith("SQLITE_READONLY"))) throw error;
      return this.report(kind, sql, run);
    }
  }

  hold(mayOnlyRead) {
    const { transaction } = this;
    holders.add(this);
    if (!mayOnlyRead || underWay().length) return;
    // A report must not keep other writers out for as long as it runs.
    transaction.timer = setTimeout(() => {
      this.follow([]);
      if (this.transaction === transaction) this.makeWay();
    }, LONGEST_HOLD_MS).unref();
  }

  // Notices that a transaction has begun or ended.
  follow(attempts, sql = "") {
    if (this.db.inTransaction && !this.transaction) {
      const isLocked = /\bBEGIN\s+EXCLUSIVE\b/i.test(sql);
      this.transaction = { attempts, isLocked, hasWritten: false, isLost: false, savepoints: new Set(), guests: 0 };
      for (const attempt of attempts) attempt.transactions.add(this);
    } else if (!this.db.inTransaction && this.transaction) {
      this.release();
      holders.delete(this);
      clearTimeout(this.transaction.timer);
      if (this.transaction.place) learn(this.transaction.place, false);
      this.transaction = null;
    }
  }

  release() {
    for (const attempt of this.transaction.attempts) attempt.transactions.delete(this);
  }

  isOwn() {
    return this.transaction !== null && this.transaction.attempts[0] === party()[0];
  }

  isKnex() {
    return "__knexUid" in this.db;
  }

  // Whether a statement is no part of the transaction whose COMMIT was busy. Knex lends the connection again with no ROLLBACK.
  hasMovedOn(kind) {
    return kind !== "rollback" && (!this.isOwn() || (this.isKnex() && kind !== "commit"));
  }

  ask(sql) {
    try {
      return get.call(prepare.call(this.db, sql).pluck());
    } catch {
      // The program's next statement will meet the same error.
      return undefined;
    }
  }

  isPagefold() {
    // A local file has no answer to that.
    return (this.hasStats ??= prepare.call(this.db, "PRAGMA pagefold_stats").reader);
  }

  hasManyWriters() {
    return process.env.PAGEFOLD_WRITERS === "many" && !this.db.readonly && this.isPagefold();
  }

  canLose() {
    return !this.transaction.isLocked && this.hasManyWriters();
  }

  // If the open transaction can lose, or has and does not know it, returns a function that says whether it has ended so.
  // `answering` are the attempts that would answer again.
  watchForLoss(answering, isError) {
    this.follow([]);
    const { transaction } = this;
    // A job with its own `retry` is repeated by itself, and would not answer again.
    if (!answering.includes(transaction?.attempts[0])) return null;
    // Its writes are gone. An answer that goes with its own ROLLBACK is still true.
    if (transaction.hasLostWrites && !transaction.wasTold) return () => Boolean(transaction.wasTold);
    const hasFailed = () => transaction.wasBusy || transaction.hasFailed || transaction.isEvicted;
    if (transaction.isEvicted || !this.canLose()) return null;
    // The program has caught a busy error, and its answer may report that. Only a COMMIT that loses shows that it does not.
    if (hasFailed()) return isError ? null : () => transaction.isLost;
    return () => Boolean(transaction.isLost || (this.transaction !== transaction && hasFailed()));
  }

  // Takes the lock for the open transaction, unless another writer has got ahead of it.
  takeLock() {
    if (this.otherHolders().length) return false;
    // If it has no snapshot yet, the pragma has its first read take the lock.
    let answer = this.ask(TAKE_LOCK);
    if (answer === "later" && this.ask("SELECT 1 FROM sqlite_schema UNION ALL SELECT 1")) answer = this.ask(TAKE_LOCK);
    Object.assign(this.transaction, { isLocked: answer === "locked", isStale: answer === "lost" });
    if (this.transaction.isLocked) holders.add(this);
    return this.transaction.isLocked;
  }

  otherHolders() {
    for (const holder of holders) holder.follow([]);
    return [...holders].filter((it) => it !== this && it.db.name === this.db.name);
  }

  // No holder in this thread can end while we wait for it. Returns whether none is left.
  clearWay() {
    // Work that can't be repeated needs the lock more than a stranger does.
    const needsIt = (it) => (it.mayHaveSaved() || it.takesLock) && !it.isOver && !lineage().includes(it);
    for (const holder of this.otherHolders()) if (!holder.transaction.attempts.some(needsIt)) holder.makeWay();
    return !this.otherHolders().length;
  }

  // Releases a lock that we took, if the transaction has only read. That goes on, and is validated as any other is.
  makeWay() {
    if (this.transaction.hasWritten) return;
    try {
      exec.call(this.db, "PRAGMA pagefold_release_lock");
    } catch {
      // The driver runs nothing else in the middle of a query.
      return;
    }
    this.transaction.isLocked = false;
    holders.delete(this);
  }

  rollBack() {
    exec.call(this.db, "ROLLBACK");
    this.follow([]);
  }

  // TypeORM believes for ever that it is in a transaction if its ROLLBACK fails. And by now that could end another's.
  isOwedRollback(kind) {
    const [attempt] = lineage();
    const isOwed = this.owedRollbacks.has(attempt);
    if (["begin", "savepoint", "rollback"].includes(kind)) this.owedRollbacks.delete(attempt);
    return isOwed && (kind === "rollback" || kind === "rollbackTo");
  }

  // Throws if a statement that does more than read must not run.
  admit(kind) {
    const isAnothers = this.transaction !== null && !this.isOwn();
    if (isLeftOver() && (isAnothers || SAVING.includes(kind))) {
      if (this.isOwn()) {
        this.rollBack();
        this.owedRollbacks.add(lineage()[0]);
      }
      throw refusal();
    }
    if (!this.transaction || this.transaction.isLost) return;
    if (isAnothers && this.transaction.attempts.some((it) => it.isAbandoned)) throw this.turnAway();
    if (this.isStranger() && this.isPagefold()) this.protect(kind);
    if (!isAnothers) return;
    // Their work is now saved or lost together. To repeat one would double it, or hide that the other's is gone.
    markEffects([...this.transaction.attempts, ...lineage()]);
    this.turnedAway.delete(underWay()[0]);
  }

  // Whether the running request would be turned away if it began a transaction now, and could then not be repeated.
  mustWait() {
    const [attempt] = underWay();
    this.follow([]);
    attempt?.connections.add(this);
    if (!attempt?.isOnlyInDoubt() || performance.now() >= attempt.deadline || !this.transaction) return false;
    return !this.transaction.isLost && this.isStranger() && this.transaction.attempts.some((it) => !it.isOver);
  }

  isTurnedAway() {
    return this.transaction !== null && !this.transaction.isLost && !this.isOwn() && this.turnedAway.has(underWay()[0]);
  }

  turnAway() {
    if (underWay().length) this.turnedAway.add(underWay()[0]);
    return busy(IN_ANOTHERS);
  }

  // Whether the running code may be answered, and its write then be lost with a transaction that is not its own.
  isStranger() {
    const { asyncId, attempts, isPrivate, place } = this.transaction;
    // If it was only expected not to await, other code may run before `watchForAwait` notices that it has.
    const isAlone = isPrivate && (!place || asyncId === executionAsyncId());
    return !isAlone && !attempts.some((it) => lineage().includes(it));
  }

  // Such code comes back later or fails if it has done nothing, or else joins under the lock. If another writer has got ahead, it is too late for
  // that, and the transaction gives way as if it had lost.
  protect(kind) {
    const owner = this.transaction.attempts.find((it) => !it.isOver);
    const [attempt] = underWay();
    if (owner && (attempt?.canFailWhole() || (kind === "savepoint" && attempt?.isOnlyInDoubt()))) throw this.turnAway();
    // The transaction's own end may come from a queue or an event.
    if (!this.canLose() || ["begin", "commit", "rollback", "rollbackTo"].includes(kind)) return;
    if (owner) this.isShared = true;
    if (this.takeLock()) return;
    // Outside `retry` its own statements can't be told from others'. A local file in WAL mode is busy here too.
    if (owner && !this.transaction.isEvicted) this.evict();
    // But not at a SAVEPOINT. TypeORM would roll back the whole transaction, whose other statements would then commit one by one.
    if (!this.transaction.isLocked && kind !== "savepoint") throw busy(OVERTAKEN);
  }

  // Puts an empty transaction in place of the open one, with the lock if it can. An ORM counts on there being one until it ends it.
  evict() {
    this.transaction.isEvicted = true;
    this.transaction.hasLostWrites = this.transaction.hasWritten;
    exec.call(this.db, "ROLLBACK");
    try {
      exec.call(this.db, "BEGIN EXCLUSIVE");
      this.transaction.isLocked = true;
    } catch {
      exec.call(this.db, "BEGIN");
    }
    // TypeORM has whoever ends first release the last one, and commits nothing more if that fails.
    for (const sql of this.transaction.savepoints) exec.call(this.db, sql);
  }

  // Whether a statement is part of the evicted transaction. TypeORM counts levels for all its callers together, so that may
  // end with another's savepoint, and leave its COMMIT to the other.
  concernsEvicted(kind) {
    const { attempts, hasEnded } = this.transaction;
    if (kind === "savepoint") return false;
    return lineage().includes(attempts[0]) || (!hasEnded && (kind === "rollback" || kind === "commit"));
  }

  // It can only be rolled back, and that saves what others have written in its place.
  endEvicted(kind, run) {
    if (!kind.startsWith("rollback")) this.transaction.wasTold = true;
    // No ROLLBACK need follow a busy COMMIT. With a savepoint, another's transaction may have joined, and the ORM ends both.
    if (kind === "commit" && this.isOwn() && !this.transaction.savepoints.size) {
      this.report("commit", "COMMIT", run);
      this.owedRollbacks.add(lineage()[0]);
      throw busy(OVERTAKEN);
    }
    if (kind !== "rollback" && kind !== "rollbackTo") {
      this.transaction.hasFailed = true;
      throw busy(OVERTAKEN);
    }
    this.transaction.hasEnded = true;
    return kind === "rollback" ? this.report("commit", "COMMIT", run) : run("SELECT 1");
  }

  // A transaction that we have made fail must not outlast its request, which on a local file would have needed no ROLLBACK.
  // So this does what that would. An ORM keeps its own count of transactions, and is left to end them.
  endFailed() {
    this.follow([]);
    if (!this.transaction?.hasFailed || this.isTypeORM || this.isKnex()) return;
    const { attempts, guests, isEvicted, isLocked } = this.transaction;
    if (guests || attempts.some((it) => !it.isOver || it.isAbandoned)) return;
    // One that has got the lock since may hold others' writes beside its own.
    if (isLocked && !isEvicted) return;
    for (const sql of isEvicted ? ["COMMIT", "ROLLBACK"] : ["ROLLBACK"]) {
      try {
        if (this.db.inTransaction) exec.call(this.db, sql);
      } catch (error) {
        process.emitWarning(`pagefold could not ${sql} what a failed request has left open: ${error.message}`);
      }
    }
    this.follow([]);
    if (!this.transaction) this.cutOff.add((this.lastCutOff = attempts[0]));
  }

  // The attempt to whose ended transaction a statement belongs. Its ROLLBACK may come from outside, as from an error handler.
  findCutOff(kind) {
    const own = lineage().find((it) => this.cutOff.has(it));
    if (own || kind !== "rollback" || underWay().length || !this.cutOff.has(this.lastCutOff)) return own;
    return (!this.transaction || this.transaction.attempts.some((it) => !it.isOver)) && this.lastCutOff;
  }

  // The rest of that transaction must not be saved by itself, nor its ROLLBACK end another's.
  answerCutOff(attempt, kind, run) {
    if (kind === "rollback" || kind === "commit") this.cutOff.delete(attempt);
    if (kind === "commit") this.owedRollbacks.add(attempt);
    if (kind.startsWith("rollback")) return run("SELECT 1");
    throw busy(OVERTAKEN);
  }

  report(kind, sql, run) {
    const [attempt] = underWay();
    const hasWritten = kind === "write" || kind === "script" || this.transaction?.hasWritten;
    let isLost = false;
    try {
      if (hasWritten && SAVING.includes(kind) && (kind !== "write" || !this.transaction)) prepareEffect(this.db.name);
      // Part of a script may be saved, however the rest ends.
      if (kind === "script") this.noteSaved(true);
      return run(sql);
    } catch (error) {
      isLost = isBusy(error);
      throw error;
    } finally {
      if (this.transaction && (isLost || kind === "commit")) this.transaction.wasBusy = isLost;
      this.follow(party(), sql);
      if (this.transaction) this.transaction.hasWritten = hasWritten;
      if (isLost) this.lose(kind, attempt);
      // Any other error may hide a commit.
      if (!isLost && SAVING.includes(kind) && !this.transaction) this.noteSaved(hasWritten);
    }
  }

  noteSaved(hasWritten) {
    markEffects(lineage());
    if (hasWritten && !underWay().length) this.lastStrayCommit = performance.now();
  }

  lose(kind, attempt) {
    if (attempt) attempt.hasLost = true;
    // Outside `retry` a busy COMMIT is the program's own business, and on a local file it may be repeated.
    if (kind !== "commit" || !this.transaction || !(attempt || (this.isKnex() && this.isPagefold()))) return;
    if (attempt) this.owedRollbacks.add(lineage()[0]);
    this.transaction.isLost = true;
    this.release();
  }
}

function watch(db, kind, sql, run) {
  if (!connections.has(db)) connections.set(db, new Connection(db));
  watchTypeORM(connections.get(db), sql);
  return connections.get(db).watch(kind, sql, run);
}

function withoutAwait(db, run) {
  return function (...args) {
    beginsWithoutAwait = db;
    try {
      return run.apply(this, args);
    } finally {
      beginsWithoutAwait = null;
    }
  };
}

function watchDriver() {
  const { transaction } = Database.prototype;
  Database.prototype.transaction = function (work) {
    const plain = transaction.call(this, work);
    const ways = WAYS_TO_BEGIN.map((name) => [name, { value: withoutAwait(this, plain[name]) }]);
    const properties = { ...Object.fromEntries(ways), database: { value: this, enumerable: true } };
    for (const [, { value }] of ways) Object.defineProperties(value, properties);
    return properties.default.value;
  };
  for (const name of ["aggregate", "function", "loadExtension", "table"]) {
    const method = Database.prototype[name];
    Database.prototype[name] = function (...args) {
      if (name !== "function" || args[1]?.deterministic !== true) mayHaveEffects.add(this);
      return method.apply(this, args);
    };
  }
  Database.prototype.exec = function (script) {
    const kind = /;\s*\S/.test(script) ? "script" : kindOf(script);
    return watch(this, kind, script, (sql) => exec.call(this, sql));
  };
  for (const name of ["run", "get", "all", "iterate"]) {
    const method = statements[name];
    statements[name] = function (...args) {
      const { database, source } = this;
      const kind = this.reader && this.readonly ? "read" : kindOf(source);
      return watch(database, kind, source, (sql) => method.apply(sql === source ? this : database.prepare(sql), args));
    };
  }
}

module.exports = { watchDriver };
