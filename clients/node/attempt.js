// One call of a transaction's function. It is repeated only if a rollback undoes all that it has done.

const { AsyncLocalStorage } = require("node:async_hooks");
const { EventEmitter } = require("node:events");
const path = require("node:path");
const { Readable } = require("node:stream");
const { busy } = require("./errors");

/**
 * @typedef {import("better-sqlite3").Database} Database
 * @typedef {{ db?: Database, refusal?: Error, isOnStack?: boolean, hasLock: boolean, needsLock: boolean, hasEffects: boolean, deadline: number }} Attempt
 */

const NEEDS_LOCK = "the transaction must begin again under the lock";

/** @type {AsyncLocalStorage<Attempt>} */
const attempts = new AsyncLocalStorage();
/** @type {WeakMap<object, Attempt>} */
const makers = new WeakMap();
/** @type {WeakMap<object, Attempt>} */
const readers = new WeakMap();
let isWatchingStreams = false;

function noteEffects() {
  const attempt = attempts.getStore();
  if (!attempt || attempt.hasEffects) return;
  attempt.needsLock = !attempt.hasLock;
  if (attempt.needsLock) throw busy(NEEDS_LOCK);
  attempt.hasEffects = true;
}

/**
 * Comes before a write to a file. On any connection but the attempt's own, that is an effect.
 * @param {string} file
 * @param {Database} [db]
 */
function noteWrite(file, db) {
  const attempt = attempts.getStore();
  if (attempt?.refusal) throw attempt.refusal;
  if (!attempt?.db || attempt.db === db) return;
  // A second connection to the same database would wait for that very lock.
  const isSame = !attempt.needsLock && path.resolve(file) === path.resolve(attempt.db.name);
  // Beside a function that awaits, this may be a timer's write, where nothing would catch an error.
  if (isSame || !attempt.isOnStack) attempt.hasEffects = true;
  else noteEffects();
}

/**
 * Has `listener` called after each call of a method, with its object and its result.
 * @param {any} owner
 * @param {string | symbol} name
 * @param {(attempt: Attempt, object: object, result: unknown) => unknown} listener
 */
function inAttemptsAfter(owner, name, listener) {
  const method = owner[name];
  owner[name] = function (/** @type {unknown[]} */ ...args) {
    const [attempt, result] = [attempts.getStore(), method.apply(this, args)];
    if (attempt && makers.get(this) !== attempt) listener(attempt, this, result);
    return result;
  };
}

/**
 * Nothing tells who has made a web stream. So a repeat fails as it comes to one that a lost call, with its deadline, has read.
 * @param {Attempt} attempt
 * @param {object} stream
 */
function noteWebRead(attempt, stream) {
  const earlier = readers.get(stream);
  if (earlier !== attempt && earlier?.deadline === attempt.deadline) {
    Object.assign(attempt, { hasEffects: true, needsLock: true });
    throw busy("the transaction has lost a conflict, and its stream can't be read again");
  }
  readers.set(stream, attempt);
}

/** A repeat would find a stream used up, unless the function makes it. Node has no hook for this. */
function watchStreams() {
  if (isWatchingStreams) return;
  isWatchingStreams = true;
  inAttemptsAfter(EventEmitter, "init", (attempt, emitter) => makers.set(emitter, attempt));
  // An iterator has read nothing as it is made, so the function can still begin again.
  for (const name of [Symbol.asyncIterator, "iterator"]) inAttemptsAfter(Readable.prototype, name, noteEffects);
  for (const name of [Symbol.asyncIterator, "values", "getReader"]) inAttemptsAfter(ReadableStream.prototype, name, noteWebRead);
  for (const name of ["read", "resume"]) {
    // HTTP's sockets outlast their messages, each of which is a stream of its own.
    inAttemptsAfter(Readable.prototype, name, (attempt, stream, result) => (attempt.hasEffects ||= result !== null && !("_httpMessage" in stream)));
  }
}

module.exports = { NEEDS_LOCK, attempts, noteEffects, noteWrite, watchStreams };
