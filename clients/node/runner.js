// On SQLite, TypeORM gives all its callers one query runner, so their transactions mix. This is a runner for one caller, as on
// PostgreSQL. It keeps TypeORM's `query`, and so its logs, events and errors, and holds each write back until its turn.

const { UNDONE, currentScope, during, goOnInside, homeOf, joining } = require("./callers");
const { afterCommit, busy } = require("./errors");
const { Level } = require("./nesting");
const { currentRequest, turns } = require("./requests");

/**
 * @typedef {import("./callers").Call} Call
 * @typedef {import("./nesting").Levels} Levels
 * @typedef {import("better-sqlite3").Statement} Statement
 */

const startingWith = (/** @type {RegExp} */ words) => new RegExp(/^(?:\s|--[^\n]*\n|\/\*(?:[^*]|\*(?!\/))*\*\/)*/.source + words.source, "i");
const [BEGIN, COMMIT, ROLLBACK] = [/BEGIN\b/, /(COMMIT|END)\b/, /ROLLBACK\b(?![^;]*\bTO\b)/].map(startingWith);
const MAY_BEGIN = startingWith(/(BEGIN|SAVEPOINT)\b/);
const NO_OWNER =
  "a transaction that was begun by a statement has been rolled back, since its query runner is released, as the data source's is after each query. " +
  "Use dataSource.transaction(), or send all its statements through one dataSource.createQueryRunner(), or in one function under pagefold.retry. " +
  "See docs/frameworks.md#typeorm";
const ISOLATION_LEVELS = ["SERIALIZABLE", "READ UNCOMMITTED"];

/** @param {new (driver: unknown) => any} Shared TypeORM's class. */
const runnerOfOneCaller = (Shared) =>
  class Runner extends Shared {
    #levels;
    /**
     * Stands for the code that is in none of this runner's calls.
     * @type {Call}
     */
    #whole;
    #isByHand = true;
    #broadcaster;
    /**
     * Its last transaction, if that was rolled back. The code that has awaited the rollback has gone on inside `exit`. Any other
     * may be a late item. It `binds` those if a helper function began it, which marks no code, or once the runner is released.
     * @type {{ level: Level, exit: Level, binds: boolean } | undefined}
     */
    #failed;
    /**
     * Ends after a BEGIN that is under way and all that was sent behind it, and fails if that BEGIN does.
     * @type {Promise<unknown> | undefined}
     */
    #line;

    /**
     * @param {any} shared The driver's own runner.
     * @param {Levels} levels
     */
    constructor(shared, levels) {
      super(shared.driver);
      this.#levels = levels;
      this.#whole = { runner: this, home: levels.none, begun: [] };
      this.#broadcaster = this.broadcaster;
      Object.defineProperties(this, {
        stmtCache: { value: shared.stmtCache },
        // Subscribers match events by their runner, and on a local file all in one transaction have the same.
        broadcaster: { get: () => this.enclosing().#broadcaster },
        isTransactionActive: { get: () => this.#isActive(), set() {} },
        transactionDepth: { get: () => (this.#isActive() ? this.#own().depth : 0), set() {} },
      });
    }

    /** The runner of the outermost transaction that the running code is part of, or else this one. */
    enclosing() {
      try {
        return /** @type {Runner | undefined} */ (homeOf(currentScope(), this.#own()).outermost.owner) ?? this;
      } catch {
        return this;
      }
    }

    /**
     * Runs a manager's method that may begin a level.
     * @template R
     * @param {() => Promise<R>} work
     * @param {{ isOfSource: boolean, isNew: boolean, readsToWrite: boolean }} how One of the data source's has no level of its own
     * to begin with. A runner that is new for it serves no other.
     */
    call(work, { isOfSource, isNew, readsToWrite }) {
      const call = { runner: this, home: isOfSource ? this.#levels.none : this.#own(), begun: [], readsToWrite };
      if (isNew) [this.#whole, this.#isByHand] = [call, false];
      return during(call, work);
    }

    /**
     * The manager for the function of the transaction that the running code has just begun. A nested one shares its runner with
     * the levels round it, so code that lacks its context, such as a queue's job, gets another runner that stands for this level.
     */
    managerOfCall() {
      const call = this.#call();
      if (call === this.#whole) return this.manager;
      const deputy = new Runner(this, this.#levels);
      [deputy.#whole, deputy.#isByHand] = [call, false];
      const get = () => (!call.isOver && currentScope().calls.includes(call) ? this : deputy);
      return Object.defineProperty((this.dataSource ?? this.connection).createEntityManager(deputy), "queryRunner", { get });
    }

    /**
     * What is sent behind a BEGIN waits for it, as on PostgreSQL, since only then is its transaction known.
     * @param {[string, ...unknown[]]} args
     */
    async query(...args) {
      const requests = this.#requestsLine();
      const [before, begins] = [this.#line ?? requests, MAY_BEGIN.test(args[0])];
      // A subscriber's statement may be awaited by the one that it has heard of.
      if (!(before || begins) || currentScope().calls.some((it) => it.runner === this && it.isQuery && !it.isOver)) return this.#query(args);
      const sent = before ? before.then(() => this.#query(args)) : this.#query(args);
      const line = (this.#line = begins ? sent : sent.catch(() => before));
      line.catch(() => {});
      if (requests && before === requests) this.#levels.extendLine(currentRequest() ?? this, line);
      try {
        return await sent;
      } finally {
        if (this.#line === line) this.#line = undefined;
      }
    }

    /** The line of the running function under `retry`, unless that may be waiting for this code: a subscriber, or a nested transaction. */
    #requestsLine() {
      const line = this.#levels.lines.get(currentRequest() ?? this);
      if (!line) return undefined;
      const { calls, levels } = currentScope();
      const isAwaited = [this.#call(), ...calls].some((it) => !it.isOver && (it.isQuery || it.begun.length > 0 || it.home.depth > 0));
      return isAwaited || levels.some((it) => it.depth > 0 && !it.end) ? undefined : line;
    }

    /** @param {[string, ...unknown[]]} args */
    async #query(args) {
      const raw = this.#raw();
      // One that an error has ended refuses writes until the program knows of that.
      if (raw?.end) raw.isGivenUp = BEGIN.test(args[0]) || ROLLBACK.test(args[0]);
      if (raw?.isGivenUp && ROLLBACK.test(args[0])) return;
      const { readsToWrite, isOver } = this.#call();
      /** @type {Call} */
      const call = { runner: this, home: this.#own(), begun: [], readsToWrite: readsToWrite && !isOver, isQuery: true };
      try {
        return await during(call, () => super.query(...args));
      } finally {
        // It has failed before it could run, as for parameters that are no array.
        if (call.hasTurn) this.#levels.letNextGo();
      }
    }

    /**
     * `query` runs the statement as soon as it has it.
     * @param {string} sql
     */
    async getStmt(sql) {
      const [call, scope, levels] = [this.#call(), currentScope(), this.#levels];
      const { home, step, readsToWrite } = call;
      /** @type {Statement | undefined} */
      const statement = step ? undefined : await super.getStmt(sql);
      if (statement?.reader && statement.readonly && !readsToWrite) return statement;
      if (step && sql.startsWith("ROLLBACK")) return { run: () => (step(home), {}) };
      const level = await levels.turn(() => homeOf(scope, home));
      call.hasTurn = true;
      const run = (/** @type {unknown[]} */ ...values) => {
        call.hasTurn = false;
        const mayBegin = !step && !levels.db.inTransaction && !level.depth && !joining.has(levels.source);
        try {
          if (homeOf(scope, home) !== level) throw busy(UNDONE);
          const result = statement ? statement[statement.reader ? "all" : "run"](...values) : (step?.(level), {});
          levels.hasSteppedOut ||= Boolean(statement) && COMMIT.test(sql);
          if (!levels.db.inTransaction && level === this.#raw()) {
            level.isGivenUp = ROLLBACK.test(sql);
            levels.close(level, level.isGivenUp ? "undone" : "saved");
          }
          return result;
        } finally {
          if (mayBegin && levels.db.inTransaction) levels.raw.set(this, levels.open(this)), (this.#failed = undefined);
          levels.letNextGo();
        }
      };
      return { reader: statement?.reader, run, all: run };
    }

    /** @param {string} [isolation] */
    startTransaction(isolation) {
      const call = this.#call();
      const { levels } = currentScope();
      if (this.#isWhole(call)) this.#failed = undefined;
      const started = this.#start(call, isolation);
      return this.#isWhole(call) ? goOnInside(started, () => [...new Set([...levels.filter((it) => !it.end), ...call.begun.slice(-1)])]) : started;
    }

    commitTransaction() {
      return this.#end((level, call) => this.#commit(level, call));
    }

    rollbackTransaction() {
      const call = this.#call();
      if (call.lost) call.begun.push(call.lost), (call.lost = undefined);
      // The transaction's start may have failed, and the caller is to hear of that.
      if (call.hasStarted && call.begun.length === 0) return Promise.resolve();
      return this.#end((level) => this.#rollBack(level, call));
    }

    async release() {
      if (this.#failed) this.#failed.binds = true;
      if (this.#line) await this.#line.catch(() => {});
      const [levels, raw, request, turn] = [this.#levels, this.#levels.raw.get(this), currentRequest(), turns.getStore()];
      // Not at once, since SQLite's runner may be used after its release, and its commit may be under way.
      if (this.#isByHand && this.#whole.begun[0]?.depth === 1) levels.rollBackIfLeft(this.#whole.begun[0], () => true);
      await super.release();
      if (!raw || raw.end) return;
      // A function under `retry` has the connection to itself.
      if (request) return levels.raw.set(request, raw), levels.rollBackIfLeft(raw, () => Boolean(turn?.isOver));
      levels.rollBackAll();
      throw new Error(NO_OWNER);
    }

    /** The transaction that a statement has begun on this runner, or for the running function under `retry`. */
    #raw() {
      return [this, turns.getStore()?.request ?? this].map((it) => this.#levels.raw.get(it)).find((it) => it && !it.isGivenUp && it.end !== "saved");
    }

    /** @param {Call} call */
    #levelOf(call) {
      return call.begun.at(-1) ?? (call.home.depth ? call.home : (this.#raw() ?? call.home));
    }

    #call() {
      return currentScope().calls.filter((it) => it.runner === this).at(-1) ?? this.#whole;
    }

    /** @param {Call} call */
    #isWhole(call) {
      return this.#isByHand && call === this.#whole;
    }

    /** This runner's level for the running code. The other items of a failed `Promise.all` stay in the one that has failed. */
    #own() {
      const call = this.#call();
      const own = this.#levelOf(call);
      if (!this.#isWhole(call)) return own;
      const { levels } = currentScope();
      if (this.#failed?.binds && !levels.includes(this.#failed.exit)) return this.#failed.level;
      return levels.find((it) => it.owner === this && it.isGivenUp) ?? own;
    }

    #isActive() {
      let level = this.#call().begun.at(-1) ?? this.#call().home;
      while (level.end === "saved" && level.parent) level = level.parent;
      return level.depth > 0 && !(level.isGivenUp && level.end);
    }

    /**
     * @param {string} sql
     * @param {Level} home
     * @param {(home: Level) => void} step
     */
    #send(sql, home, step) {
      return during({ runner: this, home, begun: [], step }, () => super.query(sql));
    }

    /**
     * @param {string} event
     * @param {Level} level
     * @param {Level} home Where subscribers write.
     */
    #tell(event, level, home) {
      const runner = /** @type {Runner | undefined} */ (level.outermost.owner) ?? this;
      const undoes = event === "BeforeTransactionRollback" ? level : undefined;
      return during({ runner, home, begun: [], undoes }, () => runner.#broadcaster.broadcast(event));
    }

    /**
     * @param {Call} call
     * @param {string} [isolation]
     */
    async #start(call, isolation) {
      if (isolation && !ISOLATION_LEVELS.includes(isolation)) throw new Error(`SQLite only supports ${ISOLATION_LEVELS.join(" and ")} isolation`);
      Object.assign(call, { hasStarted: true, lost: undefined });
      const before = this.#requestsLine();
      if (before) await before;
      const [levels, own] = [this.#levels, this.#levelOf(call)];
      const around = homeOf(currentScope(), own);
      await this.#tell("BeforeTransactionStart", around, own);
      let level = around;
      await this.#send(around.depth ? `SAVEPOINT typeorm_${around.depth}` : "BEGIN TRANSACTION", own, ({ depth }) => {
        const wasOpen = levels.db.inTransaction;
        try {
          levels.db.exec(depth ? `SAVEPOINT typeorm_${depth}` : "BEGIN TRANSACTION");
        } catch (error) {
          // It has begun, and was refused the lock.
          if (!wasOpen && levels.db.inTransaction) levels.db.exec("ROLLBACK");
          throw error;
        }
        call.begun.push((level = levels.open(this)));
      });
      await this.#tell("AfterTransactionStart", level, level);
    }

    /** @param {(level: Level, call: Call) => Promise<void>} how */
    #end(how) {
      const call = this.#call();
      const level = call.begun.at(-1);
      // TypeORM's own error for that.
      if (!level) return Shared.prototype.commitTransaction.call({ isTransactionActive: false });
      const { levels } = currentScope();
      const ended = how(level, call);
      if (!this.#isWhole(call)) return ended;
      const exit = Object.assign(new Level(this.#levels), { end: "saved" });
      if (level.isGivenUp && level.depth === 1) this.#failed = { level, exit, binds: !levels.includes(level) };
      const isKept = (/** @type {Level} */ it) => it.depth > 0 && (it !== level || call.begun.includes(it));
      return goOnInside(ended, () => [...levels.filter(isKept), exit]);
    }

    /**
     * @param {Level} level
     * @param {Call} call
     */
    #forget(level, call) {
      call.begun = call.begun.filter((it) => it !== level);
      if (call.begun.length === 0 && !this.#isWhole(call)) call.home = level;
    }

    /**
     * @param {Level} level
     * @param {Call} call
     */
    async #commit(level, call) {
      const [levels, sql] = [this.#levels, level.depth > 1 ? `RELEASE SAVEPOINT typeorm_${level.depth - 1}` : "COMMIT"];
      try {
        await this.#tell("BeforeTransactionCommit", level, level);
        await this.#send(sql, level, (home) => {
          if (home !== level) throw new Error("a transaction can't be committed twice, or by the code of one that is nested in it");
          try {
            levels.db.exec(sql);
          } catch (error) {
            levels.rollBackAll();
            throw error;
          }
          this.#forget(level, call);
          levels.close(level, "saved");
        });
        await this.#tell("AfterTransactionCommit", level, level.parent ?? level);
      } catch (error) {
        // Its caller may never roll back.
        if (level.end === "undone" && call.begun[0] === level) (level.isGivenUp = true), (call.lost = level), this.#forget(level, call);
        throw level.depth === 1 && level.end === "saved" ? afterCommit(error) : error;
      }
    }

    /**
     * It waits for no turn, and takes place whatever subscribers throw.
     * @param {Level} level
     * @param {Call} call
     */
    async #rollBack(level, call) {
      const [levels, savepoint] = [this.#levels, `SAVEPOINT typeorm_${level.depth - 1}`];
      const undo = () => {
        levels.noticeEnd();
        if (level.end) return;
        if (level.depth === 1) return levels.rollBackAll();
        try {
          levels.db.exec(`ROLLBACK TO ${savepoint}`).exec(`RELEASE ${savepoint}`);
          levels.close(level, "undone");
        } catch {
          levels.rollBackAll();
        }
      };
      level.isGivenUp = true;
      this.#forget(level, call);
      try {
        await this.#tell("BeforeTransactionRollback", level, level);
        await this.#send(level.depth > 1 ? `ROLLBACK TO ${savepoint}` : "ROLLBACK", level, undo);
      } finally {
        undo();
      }
      await this.#tell("AfterTransactionRollback", level, level.parent ?? level);
    }
  };

module.exports = { MAY_BEGIN, runnerOfOneCaller };
