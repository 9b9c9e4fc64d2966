// Running work again after a busy error, for as long as none of it has been saved.

const { setTimeout: sleep } = require("node:timers/promises");
const { watchAnswers } = require("./answer");
const { Attempt, isBusy, isLeftOver, isUnwatched, lineage, markEffects, prepareEffect, refusal, resourceHook } = require("./attempt");
const { keepRequests } = require("./body");
const { watchDriver } = require("./driver");

// At once, since a program may bind a statement's methods long before its first `retry`.
watchDriver();

function noteEffects() {
  if (isLeftOver()) throw refusal();
  prepareEffect();
  markEffects(lineage());
}

// Gains requests that survive a lost conflict. No gain in speed is recorded for Node. Off until it wraps a
// handler, since it would repeat effects outside the database. Use it with `writers: "many"`, once those call
// `noteEffects`. See journal/unchanged-programs.md.
function retry(work, { timeout = 10_000 } = {}) {
  resourceHook.enable();
  const history = { needsLock: false };
  return function (...args) {
    const deadline = performance.now() + timeout;
    const hasAnswered = () => args.some((argument) => argument?.headersSent || argument?.sent === true);
    const outcome = repeat(() => work.apply(this, args), { hasAnswered, deadline }, history, keepRequests(args), watchAnswers(args));
    // Express 4 ignores a handler's promise, and Node ends the process if that is rejected.
    const [, response, next] = args;
    return typeof next === "function" && response?.headersSent !== undefined ? outcome.catch(next) : outcome;
  };
}

async function repeat(work, limits, history, rewind, answers) {
  let takesLock = history.needsLock;
  for (let longestPause = 0; ; longestPause = Math.min(2 * longestPause + 1, 100)) {
    const attempt = new Attempt(limits, takesLock);
    for (const answer of answers) answer.attempt = attempt;
    let isRepeated = false;
    try {
      return await attempt.run(work);
    } catch (error) {
      if (isUnwatched(error)) throw error;
      if (!((attempt.hasLost || isBusy(error)) && (await attempt.abandon()))) throw error;
      while (attempt.undo.length) attempt.undo.pop()();
      rewind();
      isRepeated = true;
    } finally {
      for (const answer of answers) answer.endAttempt(isRepeated);
      attempt.isOver = true;
      for (const connection of [...attempt.transactions]) connection.endFailed();
      takesLock ||= attempt.needsLock;
      // Work that could not begin again, as when it catches every error, would otherwise fail each time.
      history.needsLock ||= attempt.needsLock && !attempt.isAbandoned;
    }
    // The server gives a loser priority, so the first retry does not pause.
    if (longestPause) await sleep(Math.random() * longestPause);
  }
}

module.exports = { isBusy, noteEffects, retry };
