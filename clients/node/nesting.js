// TypeORM makes a transaction a savepoint of whichever is open. That is right only for the code that the open one runs.
// This tells that code from the rest, and has the rest wait.

const { AsyncLocalStorage, createHook } = require("node:async_hooks");
const { busy } = require("./errors");

/**
 * @typedef {{ mayGo: () => boolean, wake: () => void, since: number, timeout: number }} Waiter
 */

const STILL_OPEN = "another caller's transaction has stayed open on the connection, and this one could be rolled back with it";
// A transaction can also end unseen.
const LONGEST_SLEEP_MS = 100;

/**
 * The owners of the transactions that the running code is inside.
 * @type {AsyncLocalStorage<object[]>}
 */
const enclosing = new AsyncLocalStorage();
/** @type {object[] | undefined} */
let handedOn;
const handOn = createHook({ init() {}, before: () => handedOn && enclosing.enterWith(handedOn) });

/**
 * Has the code that awaits a transaction's start go on inside these. `enterWith` alone would reach the caller's callers too.
 * @param {object[]} owners
 * @param {() => Promise<unknown>} start
 */
function goOnInside(owners, start) {
  handOn.enable();
  return enclosing.run(owners, () => new Promise((resolve, reject) => {
    start().then((value) => {
      queueMicrotask(() => (handedOn = owners));
      resolve(value);
      queueMicrotask(() => (handedOn = undefined));
    }, reject);
  }));
}

/** The steps that wait for another caller's transaction on one connection, oldest first. */
class Line {
  /**
   * By kind. Of each, only the first is asked whether it may go as the line moves.
   * @type {Map<object, Set<Waiter>>}
   */
  #waiters = new Map();
  #lastMoved = 0;
  /** @type {NodeJS.Timeout | undefined} */
  #timer;

  /** Comes when a transaction may have ended. */
  move() {
    /** @type {Waiter | undefined} */
    let oldest;
    for (const [first] of this.#waiters.values()) if (first.since < (oldest?.since ?? Infinity) && first.mayGo()) oldest = first;
    if (oldest) this.#lastMoved = performance.now();
    oldest?.wake();
  }

  /** @param {Waiter} waiter */
  #isLate = ({ since, timeout }) => performance.now() > Math.max(since, this.#lastMoved) + timeout;

  /** Wakes those that are late, and of each kind the first that may go. */
  #look() {
    for (const alike of this.#waiters.values()) {
      [...alike].find((it) => it.mayGo())?.wake();
      for (const waiter of alike) if (this.#isLate(waiter)) waiter.wake();
    }
  }

  /**
   * Calls `attempt` whenever it may go, until that says that it has. It is busy if the line stands still for the timeout.
   * @param {object} kind
   * @param {() => boolean} mayGo
   * @param {() => Promise<boolean>} attempt
   * @param {number} timeout
   */
  async wait(kind, mayGo, attempt, timeout) {
    const waiter = { mayGo, wake() {}, since: performance.now(), timeout };
    const alike = this.#waiters.get(kind) ?? new Set();
    if (this.#waiters.size === 0) this.#timer = setInterval(() => this.#look(), LONGEST_SLEEP_MS);
    this.#waiters.set(kind, alike.add(waiter));
    try {
      while (!(mayGo() && (await attempt()))) {
        if (this.#isLate(waiter)) throw busy(STILL_OPEN);
        await new Promise((resolve) => (waiter.wake = () => resolve(undefined)));
      }
    } finally {
      alike.delete(waiter);
      if (alike.size === 0) this.#waiters.delete(kind);
      if (this.#waiters.size === 0) clearInterval(this.#timer);
      this.move();
    }
  }
}

module.exports = { Line, enclosing, goOnInside };
