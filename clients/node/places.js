// Others may write in a transaction while it awaits, and be told that that is saved. So such a one must not lose, even in a
// process that has not asked for the lock. Nothing says beforehand whether one will await, so this goes by the place that begins it.

const { createHook, executionAsyncId } = require("node:async_hooks");

const MOST_PLACES = 10_000;

/**
 * Whether any transaction that was begun at a place has awaited.
 * @type {Map<string | undefined, boolean>}
 */
const awaitsAt = new Map();
// Without a hook, the code that follows any `await` has the same id.
const promiseIds = createHook({ init() {} });

/** The calls that have led here, whatever the program has set for its own errors. */
function here() {
  const { prepareStackTrace, stackTraceLimit } = Error;
  /** @param {object} settings */
  const set = (settings) => Object.entries(settings).forEach(([name, value]) => Reflect.set(Error, name, value));
  set({ prepareStackTrace: (/** @type {Error} */ _, /** @type {unknown[]} */ calls) => calls.join(), stackTraceLimit: 20 });
  const { stack } = new Error();
  set({ prepareStackTrace, stackTraceLimit });
  return stack;
}

/** A transaction that the running code is about to begin. */
class Beginning {
  #place = here();
  #asyncId = executionAsyncId();
  #hasReturned = false;
  /** It takes the lock from its start, unless all the earlier ones from its place have ended without an `await`. */
  takesLock = awaitsAt.get(this.#place) !== false;

  constructor() {
    queueMicrotask(() => (this.#hasReturned = true));
  }

  /** Other code may run before that microtask does. */
  hasAwaited() {
    return this.#hasReturned || this.#asyncId !== executionAsyncId();
  }

  /** Remembers how it has ended. */
  end() {
    const hasAwaited = this.hasAwaited() || awaitsAt.get(this.#place) === true;
    if (!hasAwaited) promiseIds.enable();
    if (awaitsAt.size >= MOST_PLACES) awaitsAt.clear();
    awaitsAt.set(this.#place, hasAwaited);
  }
}

module.exports = { Beginning };
