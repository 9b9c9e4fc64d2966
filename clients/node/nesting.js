// TypeORM makes a transaction a savepoint of whichever is open. That is right only for the code that the open one runs.
// This tells that code from the rest, and has the rest wait.

const { AsyncLocalStorage, createHook } = require("node:async_hooks");
const { busy } = require("./errors");

/**
 * @typedef {{ mayGo: () => boolean, wake: () => void }} Waiter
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
  /** @type {Set<Waiter>} */
  #waiters = new Set();
  #lastMoved = 0;

  /** Comes when a transaction may have ended. */
  move() {
    for (const waiter of this.#waiters) {
      if (!waiter.mayGo()) continue;
      this.#lastMoved = performance.now();
      return waiter.wake();
    }
  }

  /**
   * Calls `attempt` whenever it may go, until that says that it has. It is busy if the line stands still for the timeout.
   * @param {() => boolean} mayGo
   * @param {() => Promise<boolean>} attempt
   * @param {number} timeout
   */
  async wait(mayGo, attempt, timeout) {
    const [waiter, since] = [{ mayGo, wake() {} }, performance.now()];
    this.#waiters.add(waiter);
    try {
      while (!(mayGo() && (await attempt()))) {
        if (performance.now() > Math.max(since, this.#lastMoved) + timeout) throw busy(STILL_OPEN);
        await new Promise((resolve) => {
          const timer = setTimeout(resolve, LONGEST_SLEEP_MS);
          waiter.wake = () => (clearTimeout(timer), resolve(undefined));
        });
      }
    } finally {
      this.#waiters.delete(waiter);
      this.move();
    }
  }
}

module.exports = { Line, enclosing, goOnInside };
