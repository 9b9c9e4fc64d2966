// One connection has one transaction, with a savepoint for each that is nested. This keeps those levels, and has each statement
// wait until its own level is the innermost. Nothing is then saved or undone with a transaction that it is no part of.

const { busy } = require("./errors");
const { turns } = require("./requests");

const LONGEST_WAIT_MS = 10_000;
// Shorter than that wait, so that those in line get their turn.
const [LONGEST_LEFT_MS, LEFT_CHECK_MS] = [5000, 250];
const LEFT_OPEN =
  "a TypeORM transaction has been rolled back, 5 s after its released query runner or its function under pagefold.retry left it open. " +
  "Commit it or roll it back first. See docs/frameworks.md#typeorm";
const IN_THE_WAY =
  "a transaction has kept this write waiting for 10 s. If it awaits the write, make the write through the transaction's own manager, as by " +
  "manager.withRepository(repository) or a subscriber's event.manager, or call pagefold.joinTransactions(dataSource). See docs/frameworks.md#typeorm";

/** @typedef {{ home: () => Level, admit: (level: Level) => void, reject: (error: unknown) => void, timer?: NodeJS.Timeout, since: number }} Waiter */

/** A transaction or a savepoint. The one with no parent stands for no transaction. */
class Level {
  /** @type {"saved" | "undone" | undefined} */
  end;
  /** Its owner has asked for its rollback, or has been told that its commit has failed. */
  isGivenUp = false;
  /** @type {Set<Waiter>} */
  waiters = new Set();
  lastMoved = 0;

  /**
   * @param {Levels} levels
   * @param {Level} [parent]
   * @param {object} [owner]
   */
  constructor(levels, parent, owner) {
    this.levels = levels;
    this.parent = parent;
    this.owner = owner;
    /** @type {number} */
    this.depth = parent ? parent.depth + 1 : 0;
  }

  /** @returns {Level} */
  get outermost() {
    return this.parent?.depth ? this.parent.outermost : this;
  }
}

/** The open levels of one connection. */
class Levels {
  none = new Level(this);
  innermost = this.none;
  /** The program has sent a COMMIT of its own, as a migration does before VACUUM. */
  hasSteppedOut = false;
  /** TypeORM's data source. */
  source = {};
  /**
   * Those that the program's own BEGIN has opened, by their runner or their request.
   * @type {WeakMap<object, Level>}
   */
  raw = new WeakMap();
  /**
   * Ends after a request's BEGIN through the data source and all that was sent behind it, and fails if that BEGIN does.
   * @type {WeakMap<object, Promise<unknown>>}
   */
  lines = new WeakMap();
  /**
   * The data source's BEGIN outside `retry`, which is bound to fail, until the code that has sent it returns or awaits.
   * @type {Promise<unknown> | undefined}
   */
  refusedBegin;
  /** A statement has been admitted, and has yet to run. */
  #isTaken = false;
  #lastRan = 0;

  /** @param {import("better-sqlite3").Database} db */
  constructor(db) {
    this.db = db;
  }

  /**
   * @param {object} request
   * @param {Promise<unknown>} line
   */
  extendLine(request, line) {
    const end = () => this.lines.get(request) === line && this.lines.delete(request);
    this.lines.set(request, line);
    line.then(end, end);
  }

  /**
   * Has all that the running code goes on to send fail with that BEGIN, since it would be saved by itself.
   * @param {Promise<unknown>} begin
   */
  refuseBehind(begin) {
    this.refusedBegin ??= begin;
    queueMicrotask(() => (this.refusedBegin = undefined));
  }

  /**
   * Gives the level of a statement once that is the innermost. The caller then runs the statement, and calls `letNextGo`.
   * It is busy if the line for that level stands still for 10 s.
   * @param {() => Level} home Is asked again if its level ends meanwhile, and may throw.
   * @returns {Promise<Level>}
   */
  turn(home) {
    return new Promise((admit, reject) => {
      this.noticeEnd();
      this.#enqueue({ home, admit, reject, since: performance.now() });
      this.#move();
    });
  }

  letNextGo() {
    this.#isTaken = false;
    this.#lastRan = performance.now();
    this.noticeEnd();
  }

  /** @param {object} owner */
  open(owner) {
    return (this.innermost = new Level(this, this.innermost, owner));
  }

  /**
   * Ends a level, and all inside it.
   * @param {Level} level
   * @param {"saved" | "undone"} end
   */
  close(level, end) {
    const waiters = [];
    for (; this.innermost.parent && !level.end; this.innermost = this.innermost.parent) {
      this.innermost.end = end;
      waiters.push(this.innermost.waiters);
    }
    for (const line of waiters) for (const waiter of line) line.delete(waiter), this.#enqueue(waiter);
    this.#move();
  }

  /** An error, or a statement that went past TypeORM, may have ended the whole transaction. */
  noticeEnd() {
    this.hasSteppedOut &&= !this.db.inTransaction && this.innermost !== this.none;
    if (this.db.inTransaction || this.hasSteppedOut) this.#move();
    else this.rollBackAll();
  }

  rollBackAll() {
    if (this.innermost === this.none) return this.#move();
    try {
      // The extension refuses writes until it has heard a ROLLBACK. No request's is refused for being in another's transaction.
      if (this.db.open) turns.exit(() => (this.db.inTransaction ? this.db : this.db.exec("BEGIN")).exec("ROLLBACK"));
    } finally {
      this.close(this.innermost.outermost, "undone");
    }
  }

  /**
   * Rolls a transaction back once its owner has gone and it has stood still for 5 s. It would keep all other writers out for good.
   * @param {Level} level
   * @param {() => boolean} isLeft
   */
  rollBackIfLeft(level, isLeft) {
    let since = performance.now();
    const look = () => {
      if (level.end) return;
      if (!isLeft()) since = performance.now();
      if (performance.now() < Math.max(since, this.#lastRan) + LONGEST_LEFT_MS) return void setTimeout(look, LEFT_CHECK_MS).unref();
      // That frees the code which it has started. A raw one is known by its owner instead, and must go on refusing that.
      level.isGivenUp ||= this.raw.get(level.owner ?? this) !== level;
      process.emitWarning(LEFT_OPEN, { code: "PAGEFOLD_LEFT_OPEN" });
      try {
        this.rollBackAll();
      } catch (error) {
        process.emitWarning(/** @type {Error} */ (error));
      }
    };
    look();
  }

  /** @param {Waiter} waiter */
  #enqueue(waiter) {
    clearTimeout(waiter.timer);
    try {
      const level = waiter.home();
      const look = () => {
        const left = Math.max(waiter.since, level.lastMoved) + LONGEST_WAIT_MS - performance.now();
        if (left > 0) waiter.timer = setTimeout(look, Math.ceil(left));
        else level.waiters.delete(waiter), waiter.reject(busy(IN_THE_WAY));
      };
      level.waiters.add(waiter);
      look();
    } catch (error) {
      waiter.reject(error);
    }
  }

  #move() {
    const level = this.innermost;
    const [first] = level.waiters;
    if (this.#isTaken || !first) return;
    this.#isTaken = true;
    level.lastMoved = performance.now();
    level.waiters.delete(first);
    clearTimeout(first.timer);
    first.admit(level);
  }
}

module.exports = { Level, Levels };
