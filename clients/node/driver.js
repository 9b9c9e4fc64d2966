// An ORM does not say when it commits, so this wraps the methods of better-sqlite3 that run SQL, and tells the attempts.

const Database = require("better-sqlite3");
const { busy, isBusy, isLeftOver, lineage, markEffects, party, prepareEffect, refusal, underWay } = require("./attempt");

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

const { exec } = Database.prototype;
const connections = new WeakMap();

const kindOf = (sql) => KINDS.find(([, pattern]) => pattern.test(sql))[0];

// What is known of a connection, which all the requests of a process may share.
class Connection {
  // The open transaction. Its `attempts` are those that began it, from the inside out. It `isLost` if its COMMIT was busy.
  transaction = null;
  // The attempts whose transaction has failed, and whose driver has yet to roll it back.
  owedRollbacks = new WeakSet();
  // When code that is part of no attempt last saved something.
  lastStrayCommit = -Infinity;
  // Code that can't wait has met a request's transaction here. So those take the lock, and can be joined as on a local file.
  isShared = false;

  constructor(db) {
    this.db = db;
  }

  // Has `run` run `sql`, or what is to take its place.
  watch(kind, sql, run) {
    this.follow([]);
    for (const attempt of underWay()) attempt.connections.add(this);
    // Knex gives such a connection to the next request with no ROLLBACK.
    if (this.transaction?.isLost && !this.isOwn() && kind !== "rollback") this.rollBack();
    if (this.isOwedRollback(kind) && !this.isOwn()) return run("SELECT 1");
    if (kind !== "read") this.admit(kind);
    return this.report(kind, this.withLock(kind, sql), run);
  }

  // Notices that a transaction has begun or ended.
  follow(attempts, sql = "") {
    if (this.db.inTransaction && !this.transaction) {
      this.transaction = { attempts, isLocked: /\bEXCLUSIVE\b/i.test(sql), hasWritten: false, isLost: false };
      for (const attempt of attempts) attempt.transactions.add(this);
    } else if (!this.db.inTransaction && this.transaction) {
      this.release();
      this.transaction = null;
    }
  }

  release() {
    for (const attempt of this.transaction.attempts) attempt.transactions.delete(this);
  }

  isOwn() {
    return this.transaction !== null && this.transaction.attempts[0] === party()[0];
  }

  canLose() {
    return process.env.PAGEFOLD_WRITERS === "many" && !this.db.memory && !this.transaction.isLocked;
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
    if (!isAnothers || this.transaction.isLost) return;
    if (this.mustWait(kind)) throw busy("the connection is in another request's transaction");
    // Their work is now saved or lost together. To repeat one would double it, or hide that the other's is gone.
    markEffects([...this.transaction.attempts, ...lineage()]);
  }

  // Whether to stay out of another's transaction: it will be rolled back, or it may lose after this work has been answered.
  mustWait(kind) {
    const [{ attempts }, [attempt]] = [this.transaction, underWay()];
    if (attempts.some((it) => it.isAbandoned)) return true;
    const isAnotherRequests = attempts.some((it) => !it.isOver) && !attempts.some((it) => lineage().includes(it));
    if (!isAnotherRequests || !this.canLose()) return false;
    return attempt?.canRepeat() || this.turnAway(kind);
  }

  // Whether to refuse a statement of code that will not be repeated. The transaction's own end may come from a queue or an event.
  turnAway(kind) {
    // TypeORM answers a refused SAVEPOINT with a ROLLBACK, which would end the other's transaction.
    if (kind === "rollback" || kind === "rollbackTo") return this.transaction.hasRefusedSavepoint;
    if (kind === "commit") return false;
    this.transaction.hasRefusedSavepoint ||= kind === "savepoint";
    this.isShared = true;
    return true;
  }

  // Work that can no longer be repeated must not lose.
  withLock(kind, sql) {
    const [attempt] = underWay();
    const mustLock = kind === "begin" && attempt && (attempt.mayHaveSaved() || attempt.takesLock || this.isShared);
    return mustLock && /^[\s\w]*;?\s*$/.test(sql) ? "BEGIN EXCLUSIVE" : sql;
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
      this.follow(party(), sql);
      if (this.transaction) this.transaction.hasWritten = hasWritten;
      if (isLost && attempt) this.lose(kind, attempt);
      // Any other error may hide a commit.
      if (!isLost && SAVING.includes(kind) && !this.transaction) this.noteSaved(hasWritten);
    }
  }

  noteSaved(hasWritten) {
    markEffects(lineage());
    if (hasWritten && !underWay().length) this.lastStrayCommit = performance.now();
  }

  lose(kind, attempt) {
    attempt.hasLost = true;
    if (kind !== "commit" || !this.transaction) return;
    this.owedRollbacks.add(lineage()[0]);
    this.transaction.isLost = true;
    this.release();
  }
}

function watch(db, kind, sql, run) {
  if (!connections.has(db)) connections.set(db, new Connection(db));
  return connections.get(db).watch(kind, sql, run);
}

function watchDriver() {
  const scratch = new Database(":memory:");
  const statements = Object.getPrototypeOf(scratch.prepare("SELECT 1"));
  scratch.close();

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
