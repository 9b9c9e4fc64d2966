// A handler may end its response inside a transaction whose COMMIT then loses. So that answer is held until the running code
// has had its chance to commit, which is the next turn of the event loop at the latest. This takes no lock and throws nothing.

const { ServerResponse } = require("node:http");
const { Http2ServerResponse } = require("node:http2");
const { lineage } = require("./attempt");

// A program that goes on to use the response must find it as it would have.
const METHODS = ["appendHeader", "destroy", "flushHeaders", "removeHeader", "setHeader", "write", "writeHead"];
const FLAGS = ["headersSent", "writableEnded"];
const LONGEST_SILENCE_MS = 1000;

const copy = (value) => (Array.isArray(value) ? [...value] : value);
const isChunk = (it) => it === undefined || it === null || ["string", "function"].includes(typeof it) || it instanceof Uint8Array;
// This calls no getter. Hono's for `res` would make a response.
const field = (it, name) => Object.getOwnPropertyDescriptor(it ?? {}, name)?.value;
const isHttp2 = (it) => it instanceof Http2ServerResponse;
// With no error, an HTTP/2 stream would end as a whole answer does.
const cutOff = (response) => response.destroy(isHttp2(response) ? new Error("the answer's transaction has lost") : undefined);

// Returns a function that has Koa forget what a dropped answer has set. It would give the next one a 404, or not send it.
function keepKoaContext(context) {
  if (!context?.response) return () => {};
  const { respond, response } = context;
  const { _body, _explicitStatus } = response;
  return () => ((context.respond = respond), Object.assign(response, { _body, _explicitStatus }));
}

function restore(object, properties) {
  for (const [name, property] of properties) property ? Object.defineProperty(object, name, property) : delete object[name];
}

// For each `end` of ours, the answers of the calls that are under way.
const wrappers = new WeakMap();

// One wrapper serves any number of calls. Only if a middleware has put its own on top does it take another.
function wrapEnd(response) {
  const { end } = response;
  if (wrappers.has(end)) return wrappers.get(end);
  const answers = new Set();
  response.end = (...args) => {
    const rest = [...answers];
    const send = () => {
      while (rest.length) if (rest.pop().intercept(args, send)) return response;
      return end.apply(response, args);
    };
    return send();
  };
  wrappers.set(response.end, answers);
  return answers;
}

// The replies of Fastify's that are watched.
const replies = new WeakSet();

// An `onSend` hook that awaits puts the `end` off until after the COMMIT. If that has lost, the answer must not go out.
function watchReply(reply, answers) {
  if (typeof reply?.send !== "function" || replies.has(reply)) return;
  replies.add(reply);
  const { raw, send } = reply;
  const { end } = raw;
  const atRisk = [];
  reply.send = function (...args) {
    if (!raw.headersSent) atRisk.push(...[...answers].flatMap((answer) => answer.risks()));
    return send.apply(this, args);
  };
  raw.end = (...args) => {
    if (atRisk.some((hasLost) => hasLost())) cutOff(raw);
    // That then sends nothing, but keeps the request from being repeated and saved for a client that has gone.
    return end.apply(raw, args);
  };
  wrappers.set(raw.end, answers);
}

// Puts off closing `socket` for any caller that `mustWait`. The function that it returns stops that, and gives the calls that were put off.
function putOffClosing(socket, mustWait) {
  const calls = [];
  const before = (socket ? ["destroy", "end"] : []).map((name) => [name, Object.getOwnPropertyDescriptor(socket, name)]);
  for (const [name] of before) {
    const close = socket[name];
    socket[name] = (...args) => (mustWait() ? (calls.push(() => socket[name](...args)), socket) : close.apply(socket, args));
  }
  return () => (restore(socket, before), calls);
}

class Answer {
  attempt = null;
  // Sends the answer that is held, or drops it if its transaction has lost.
  held = null;
  wasDropped = false;

  constructor(response, args) {
    this.response = response;
    // Any job may be given Koa's context or Fastify's reply, and would not answer again. So there only the attempt's own answer is held.
    this.holdsAnyCaller = args.includes(response) && !isHttp2(response);
    this.rewindContext = keepKoaContext(args.find((it) => field(it, "res") === response));
    this.status = { statusCode: response.statusCode };
    if (!isHttp2(response)) this.status.statusMessage = response.statusMessage;
    this.headers = Object.entries(response.getHeaders()).map(([name, value]) => [name, copy(value)]);
    this.peers = wrapEnd(response).add(this);
    watchReply(args.find((it) => field(it, "raw") === response), this.peers);
  }

  // For each transaction that an answer given now depends on, a function that says whether it has lost.
  risks() {
    const { attempt, response } = this;
    if (response.writableEnded || attempt.isOver || !(this.holdsAnyCaller || lineage().includes(attempt))) return [];
    return [...attempt.transactions].flatMap((it) => it.watchForLoss([attempt, ...lineage()], response.statusCode >= 400) ?? []);
  }

  // Returns whether it has taken this call of `end` over.
  intercept(args, send) {
    const { response } = this;
    // As in `response.json(order).end()`, where the second does nothing.
    if (this.held && !args.length && response.writableEnded) return true;
    this.settle();
    const isValid = isChunk(args[0]) && response.statusCode >= 100 && response.statusCode < 1000;
    const atRisk = isValid ? this.risks() : [];
    if (atRisk.length) this.hold(send, () => atRisk.some((hasLost) => hasLost()));
    return atRisk.length > 0;
  }

  hold(send, hasLost) {
    const { response } = this;
    const { headersSent, statusCode } = response;
    const before = [...METHODS, ...FLAGS, "statusCode"].map((name) => [name, Object.getOwnPropertyDescriptor(response, name)]);
    for (const name of METHODS) response[name] = (...args) => (this.settle(), response[name](...args));
    for (const name of FLAGS) Object.defineProperty(response, name, { configurable: true, get: () => headersSent || !hasLost() });
    // The program may answer again, with the same status or an error's.
    let [latest, isSetAgain] = [statusCode, false];
    const set = (code) => ([latest, isSetAgain] = [code, hasLost()]);
    Object.defineProperty(response, "statusCode", { configurable: true, get: () => (hasLost() && !isSetAgain && latest < 400 ? this.status.statusCode : latest), set });
    const timer = setImmediate(() => this.settle());
    const { attempt } = this;
    // A close that follows the answer is sent or dropped with it.
    const takeCloses = putOffClosing(!isHttp2(response) && response.socket, () => this.held && lineage().includes(attempt) && !hasLost());
    this.held = () => {
      clearImmediate(timer);
      restore(response, before);
      const closes = takeCloses();
      response.statusCode = hasLost() ? latest : statusCode;
      if (hasLost()) return this.drop(isSetAgain || latest !== statusCode || statusCode >= 400);
      // What a middleware saves as the response ends is the request's own.
      for (const call of [send, ...closes]) attempt.run(call);
    };
  }

  settle() {
    const { held } = this;
    this.held = null;
    try {
      held?.();
    } catch (error) {
      process.emitWarning(error);
      cutOff(this.response);
    }
  }

  drop(keepsStatus) {
    const { response } = this;
    // Fastify must go on taking it as sent. It would write a second head, and the request be saved for a client that has gone.
    if (response.headersSent) return cutOff(Object.defineProperty(response, "writableEnded", { configurable: true, value: true }));
    this.wasDropped = true;
    if (!keepsStatus) Object.assign(response, this.status);
    for (const name of ["Content-Length", "ETag"]) response.removeHeader(name);
  }

  endAttempt(isRepeated) {
    const { response } = this;
    this.settle();
    if (!isRepeated) this.peers.delete(this);
    if (!this.wasDropped || response.headersSent) return;
    this.wasDropped = false;
    // A program that believes it has answered would leave its client waiting for ever.
    if (!isRepeated) return void setTimeout(() => response.headersSent || cutOff(response), LONGEST_SILENCE_MS).unref();
    Object.assign(response, this.status);
    this.rewindContext();
    for (const name of response.getHeaderNames()) response.removeHeader(name);
    for (const [name, value] of this.headers) response.setHeader(name, copy(value));
  }
}

function watchAnswers(args) {
  // Fastify's reply has it as `raw`, and Koa's context as `res`.
  const responses = args.flatMap((it) => [it, field(it, "raw"), field(it, "res")]).filter((it) => it instanceof ServerResponse || isHttp2(it));
  return [...new Set(responses)].map((it) => new Answer(it, args));
}

module.exports = { watchAnswers };
