// What the package for Node promises beyond its example.

const assert = require("node:assert/strict");
const { execFile, execFileSync } = require("node:child_process");
const { once } = require("node:events");
const { after, beforeEach, test } = require("node:test");
const { promisify } = require("node:util");
const { Worker } = require("node:worker_threads");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

pagefold.load({ files: "counter.db=counter", writers: "many" });
const [db, rival, hasty] = [60_000, 60_000, 100].map((timeout) => new Database("counter.db", { timeout }));
const knex = require("knex")({ client: "better-sqlite3", connection: { filename: "counter.db" }, useNullAsDefault: true });
db.exec("CREATE TABLE counter AS SELECT 0 AS n; CREATE TABLE log(line)");

const count = (on = rival) => on.prepare("SELECT n FROM counter").pluck().get();
// The rival is another program, which is no part of the attempt.
const interfere = require("node:async_hooks").AsyncResource.bind(() => rival.exec("UPDATE counter SET n = n + 10"));
const lines = () => rival.prepare("SELECT count(*) FROM log").pluck().get();
const insertLine = () => db.prepare("INSERT INTO log VALUES (1)").run();
// As a program might make it, long before its first `retry`.
const statement = db.prepare("INSERT INTO log VALUES (1)");
const insertBound = statement.run.bind(statement);
let attempts;

const addOneAndLoseTwice = db.transaction(() => {
  const n = count(db);
  if (++attempts <= 2) interfere();
  db.prepare("UPDATE counter SET n = ?").run(n + 1);
});

const outside = require("node:async_hooks").AsyncResource.bind((work) => work());

// A promise with a method that fulfils it.
function gate() {
  let open;
  return Object.assign(new Promise((resolve) => (open = resolve)), { open });
}

// A transaction that stays open while `work` waits, as TypeORM's does.
async function byHand(work, on = db) {
  on.exec("BEGIN");
  try {
    await work();
    on.exec("COMMIT");
  } catch (error) {
    on.exec("ROLLBACK");
    throw error;
  }
}

beforeEach(() => {
  db.exec("UPDATE counter SET n = 0; DELETE FROM log");
  attempts = 0;
});
after(() => knex.destroy());

test("a handler is run until it commits", async () => {
  assert.equal(await pagefold.retry((word) => (addOneAndLoseTwice(), word))("done"), "done");
  assert.deepEqual([count(), attempts], [21, 3]);
});

test("so is one that uses Knex, which does not roll back after a busy commit", async () => {
  await pagefold.retry(() =>
    knex.transaction(async (transaction) => {
      const [{ n }] = await transaction("counter");
      if (++attempts <= 2) interfere();
      await transaction("counter").update({ n: n + 1 });
    }),
  )();
  assert.deepEqual([count(), attempts], [21, 3]);
});

test("a handler that has saved something keeps other writers out of its next transaction", async () => {
  await pagefold.retry(() => {
    db.prepare("INSERT INTO log VALUES ('once')").run();
    db.transaction(() => {
      assert.throws(() => outside(() => hasty.exec("UPDATE counter SET n = 10")), pagefold.isBusy);
      db.exec("UPDATE counter SET n = 1");
    })();
  })();
  assert.equal(count(), 1);
});

test("one that has only begun its response takes no lock, so a report holds up no writer", async () => {
  const own = new Database("counter.db", { timeout: 60_000 });
  const write = () => outside(() => execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", HASTY.replace("100", "20000").replace("n = 0", "n = n + 10")]));
  const report = () => {
    for (const _ of own.prepare("SELECT n FROM counter").iterate()) write();
  };
  for (const transaction of [own.transaction(report), () => byHand(report, own)]) {
    await pagefold.retry((response) => ((response.headersSent = true), transaction()))({});
  }
  own.close();
  assert.equal(count(), 20);
});

test("requests that have answered, or begun with a script, await side by side on their own connections", async () => {
  const answered = (response, own, sql) => ((response.headersSent = true), own.exec("BEGIN"), own.exec(sql));
  for (const begin of [answered, (_, own, sql) => own.exec(`BEGIN; ${sql}`)]) {
    const save = pagefold.retry(async (response, sql, pause) => {
      const own = new Database("counter.db", { timeout: 20_000 });
      try {
        begin(response, own, sql), await pause, own.exec("COMMIT");
      } finally {
        own.close();
      }
    });
    const pause = gate();
    await Promise.all([save({}, "INSERT INTO log VALUES (1)", pause), save({}, "UPDATE counter SET n = n + 1").finally(pause.open)]);
  }
  assert.deepEqual([count(), lines()], [2, 2]);
});

test("a streamed report keeps its snapshot while another process writes", async () => {
  const own = new Database("counter.db", { timeout: 60_000 });
  const write = () => promisify(execFile)(process.execPath, ["--require", "pagefold/register", "--eval", HASTY.replace("100", "60000").replace("n = 0", "n = 10")]);
  const report = async () => (count(own), await write(), assert.equal(count(own), 0));
  await pagefold.retry((response) => ((response.headersSent = true), byHand(report, own)))({}).finally(() => own.close());
  assert.equal(count(), 10);
});

// What a client gets from a handler in `retry`, over HTTP.
async function answerOf(handler, wrap = (response) => response) {
  const serve = pagefold.retry(handler, { timeout: 60_000 });
  let served;
  const site = require("node:http").createServer((request, response) => {
    response.setHeader("Set-Cookie", ["before"]);
    served = serve(wrap(response)).catch(() => response.headersSent || response.writeHead(500).end("failed"));
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  const read = async (it) => [it.status, await it.text(), ...it.headers.getSetCookie()].join(" ");
  const answer = await fetch(`http://127.0.0.1:${site.address().port}`).then(read).catch(() => "none");
  await served;
  site.close().closeAllConnections();
  return answer;
}

// As Express does it.
function send(response, status, text) {
  response.statusCode = status;
  response.setHeader("Content-Length", text.length);
  response.end(text);
}

test("an answer inside a transaction is not sent if that loses, and the request is repeated", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const sync = (work) => db.transaction(() => work((sql) => db.prepare(sql).run(), count(db)))();
  const inTypeORM = (work) => source.transaction(async (it) => work((sql) => it.query(sql), (await it.query("SELECT n FROM counter"))[0].n));
  const inKnex = (work) => knex.transaction(async (it) => work((sql) => it.raw(sql).then(), (await it("counter"))[0].n));
  for (const transaction of [sync, inTypeORM, inKnex]) {
    for (const answersFirst of [false, true]) {
      db.exec("UPDATE counter SET n = 0");
      attempts = 0;
      const answer = await answerOf((response) =>
        transaction((run, n) => {
          const reply = () => {
            if (++attempts === 1) interfere();
            response.appendHeader("Set-Cookie", `n${n}`);
            n ? response.end(`read ${n}`) : send(response, 201, "0");
            assert(response.headersSent);
          };
          if (answersFirst) return reply(), run(`UPDATE counter SET n = ${n + 1}`);
          const written = run(`UPDATE counter SET n = ${n + 1}`);
          return written.then ? written.then(reply) : reply();
        }),
      );
      assert.deepEqual([answer, count(), attempts], ["200 read 10 before n10", 11, 2]);
    }
  }
  await source.destroy();
});

test("if the request is not repeated, its client gets an error or no answer", async () => {
  const lose = db.transaction((reply) => (db.prepare("UPDATE counter SET n = ?").run(count(db) + 1), interfere(), reply()));
  const catching = (onError) => (response) => {
    try {
      lose(() => send(response, 201, "booked"));
    } catch {
      onError(response);
    }
  };
  assert.equal(await answerOf(catching((it) => it.headersSent || send(it, 503, "try again"))), "503 try again before");
  assert.equal(await answerOf(catching((it) => it.end("not booked"))), "200 not booked before");
  assert.equal(await answerOf(catching(() => {})), "none");
  assert.equal(await answerOf((response) => lose(() => response.writeHead(201).end("booked"))), "none");
  assert.equal(count(), 40);
});

test("any other answer inside a transaction is sent as it was given, and takes no lock", async () => {
  const refuses = db.transaction((response) => (insertLine(), send(response, 409, "no"), assert.fail()));
  const answersTwice = db.transaction((response) => (insertLine(), send(response, 400, "first"), send(response, 200, "second")));
  const waits = (response) => byHand(async () => (insertLine(), send(response, 202, "soon"), await once(response, "finish"), interfere()));
  assert.equal(await answerOf(refuses), "409 no before");
  assert.equal(await answerOf(answersTwice), "400 first before");
  assert.equal(lines(), 0);
  assert.equal(await answerOf(waits), "202 soon before");
  assert.deepEqual([count(), lines()], [10, 1]);
});

test("an answer is also held if it is ended twice, or with no text", async () => {
  for (const end of [(it) => it.end().end(), (it) => it.end(() => {}), (it) => it.end(null)]) {
    db.exec("UPDATE counter SET n = 0");
    attempts = 0;
    const book = db.transaction((response) => {
      db.prepare("UPDATE counter SET n = ?").run(count(db) + 1);
      if (++attempts === 1) interfere();
      response.statusCode = 200 + attempts;
      end(response);
    });
    assert.deepEqual([await answerOf(book), count()], ["202  before", 11]);
  }
});

test("so it is if its transaction has given way, unless that had only read or rolls back by itself", async () => {
  for (const [first, last, expected] of [
    ["INSERT INTO log VALUES (1)", "COMMIT", "500 failed before"],
    ["INSERT INTO log VALUES (1)", "ROLLBACK", "200 done before"],
    ["SELECT n FROM counter", "COMMIT", "200 done before"],
  ]) {
    db.exec("DELETE FROM log");
    const own = new Database("counter.db", { timeout: 60_000 });
    const answer = await answerOf(async (response) => {
      own.exec("BEGIN"), own.exec(first);
      await null;
      interfere(), outside(() => own.exec("INSERT INTO log VALUES (2)"));
      response.end("done");
      own.exec(last);
    }).finally(() => own.close());
    assert.deepEqual([answer, linesOf()], [expected, [2]]);
  }
});

test("a handler that runs its lost transaction again by itself is answered with the status that it sets again", async () => {
  const book = db.transaction((response) => {
    db.prepare("UPDATE counter SET n = ?").run(count(db) + 1);
    if (++attempts === 1) interfere();
    send(response, 201, `try ${attempts}`);
  });
  const answer = await answerOf((response) => (assert.throws(() => book(response), pagefold.isBusy), book(response)));
  assert.deepEqual([answer, count()], ["201 try 2 before", 11]);
});

test("a handler that closes its socket after the answer is still answered", async () => {
  for (const close of ["end", "destroy", "destroySoon"]) {
    db.exec("UPDATE counter SET n = 0");
    attempts = 0;
    const book = db.transaction((response) => {
      db.prepare("UPDATE counter SET n = ?").run(count(db) + 1);
      if (++attempts === 1) interfere();
      const { socket } = response;
      send(response, 201, `try ${attempts}`);
      socket[close]();
    });
    assert.deepEqual([await answerOf(book), count()], ["201 try 2 before", 11]);
  }
});

const bookAndLoseOnce = db.transaction((reply) => {
  db.prepare("UPDATE counter SET n = ?").run(count(db) + 1);
  if (++attempts === 1) interfere();
  reply(`try ${attempts}`);
});

test("an answer through Koa's context is held too, and the repeat finds that as it was", async () => {
  const book = (context) => {
    assert.deepEqual([context.respond, context.response._explicitStatus], [undefined, undefined]);
    context.respond = false;
    context.response._explicitStatus = true;
    bookAndLoseOnce((text) => send(context.res, 201, text));
  };
  assert.deepEqual([await answerOf(book, (res) => ({ res, response: {} })), count()], ["201 try 2 before", 11]);
});

test("one through Fastify's reply, which writes the head first, is not sent if its transaction loses", async () => {
  const asFastify = (raw) => Object.defineProperty({ raw }, "sent", { get: () => raw.writableEnded });
  const book = ({ raw }) => bookAndLoseOnce((text) => raw.writeHead(201).end(text, null, null));
  assert.deepEqual([await answerOf(book, asFastify), count()], ["none", 10]);
  assert.deepEqual([await answerOf(book, asFastify), count()], ["201 try 2 before", 11]);
});

test("nor is it if a hook of Fastify's has put it off until after the COMMIT", async () => {
  const asFastify = (raw) => ({
    raw,
    send: (text) => queueMicrotask(() => raw.writeHead(201).end(text)),
    get sent() {
      return raw.writableEnded;
    },
  });
  const book = (reply) => bookAndLoseOnce((text) => reply.send(text));
  assert.deepEqual([await answerOf(book, asFastify), count()], ["none", 10]);
  assert.deepEqual([await answerOf(book, asFastify), count()], ["201 try 2 before", 11]);
});

test("so it is with HTTP/2, where a stream whose head has gone ends with an error", async () => {
  const http2 = require("node:http2");
  for (const [reply, ...expected] of [
    [(response, text) => response.end(text), "try 2", 11],
    [(response, text) => response.writeHead(201).end(text), "none", 10],
  ]) {
    db.exec("UPDATE counter SET n = 0");
    attempts = 0;
    const serve = pagefold.retry((response) => bookAndLoseOnce((text) => reply(response, text)), { timeout: 60_000 });
    let served;
    const site = http2.createServer((_, response) => (served = serve(response).catch(() => {})));
    await once(site.listen(0, "127.0.0.1"), "listening");
    const client = http2.connect(`http://127.0.0.1:${site.address().port}`);
    const answer = await require("node:stream/consumers").text(client.request()).catch(() => "none");
    await served;
    client.close(), site.close();
    assert.deepEqual([answer, count()], expected);
  }
});

test("a job that is given the context does not hold an answer that is not its own", async () => {
  const job = pagefold.retry(() => byHand(() => bookAndLoseOnce(() => {})), { timeout: 60_000 });
  const answer = await answerOf((res) => Promise.all([job({ res }), send(res, 202, "accepted")]));
  assert.deepEqual([answer, count(), attempts], ["202 accepted before", 11, 2]);
});

test("an error handler does not find the status of an answer that was dropped", async () => {
  const answer = await answerOf((response) => {
    assert.throws(() => bookAndLoseOnce((text) => send(response, 201, text)), pagefold.isBusy);
    send(response, response.statusCode === 200 ? 500 : response.statusCode, "failed");
  });
  assert.deepEqual([answer, count()], ["500 failed before", 10]);
});

// Like Fastify's reply, which asks its response whether it has been sent.
const asReply = (raw) => Object.defineProperty({ raw, send: (text) => raw.writeHead(201).end(text) }, "sent", { get: () => raw.writableEnded });

test("a reply whose answer was dropped stays sent, so that a late error handler writes no second head", async () => {
  let reply;
  const answer = await answerOf((given) => bookAndLoseOnce((text) => (reply = given).send(text)), asReply);
  assert.deepEqual([answer, count(), reply.sent], ["none", 10, true]);
});

test("nor is its request repeated for a client that has gone, if it waits before it throws", async () => {
  const book = async (reply) => {
    try {
      bookAndLoseOnce(reply.send);
    } finally {
      await new Promise(setImmediate);
    }
  };
  assert.deepEqual([await answerOf(book, asReply), count(), attempts], ["none", 10, 1]);
});

test("a response can be given to any number of calls, in turn or at once", async () => {
  const step = pagefold.retry(async () => {});
  const answer = await answerOf(async (response) => {
    for (let i = 0; i < 10_000; i++) await step(response);
    await Promise.all(Array.from({ length: 10_000 }, () => step(response)));
    response.end("done");
  });
  assert.equal(answer, "200 done before");
});

test("a request is not repeated once a queue's script for it has joined another's transaction", async () => {
  const own = new Database("counter.db", { timeout: 60_000 });
  const pause = gate();
  const other = pagefold.retry(() => byHand(() => pause, own))();
  const book = async () => {
    count(own), outside(() => own.exec("INSERT INTO log VALUES (1); SELECT 1"));
    if (++attempts > 1) pause.open(), await other;
    own.exec("UPDATE counter SET n = n + 1");
  };
  await pagefold.retry(book, { timeout: 60_000 })().finally(pause.open);
  await other.finally(() => own.close());
  assert.deepEqual([count(), lines()], [1, 1]);
});

test("a script takes no lock, so one that fails in the middle holds up no writer", async () => {
  const own = new Database("counter.db", { timeout: 60_000 });
  try {
    await assert.rejects(pagefold.retry(() => own.exec("BEGIN; INSERT INTO log VALUES (1); SELECT * FROM missing; COMMIT"))(), /no such table/);
    execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", HASTY.replace("100", "20000").replace("n = 0", "n = 10")]);
  } finally {
    own.close();
  }
  assert.deepEqual([count(), lines()], [10, 0]);
});

test("an answer is not dropped for a job that has its own retry", async () => {
  const job = pagefold.retry(
    () =>
      byHand(() => {
        db.prepare("UPDATE counter SET n = ?").run(count(db) + 1);
        if (++attempts === 1) interfere();
      }),
    { timeout: 60_000 },
  );
  const answer = await answerOf((response) => Promise.all([job(), send(response, 202, "accepted")]));
  assert.deepEqual([answer, count(), attempts], ["202 accepted before", 11, 2]);
});

test("an answer is held after a busy error that the request has caught, unless it reports an error or rolls back", async () => {
  for (const [status, last, ...expected] of [
    [200, "COMMIT", "200 try 2 before", 11],
    [200, "ROLLBACK", "200 try 1 before", 10],
    [503, "COMMIT", "503 try 1 before", 10],
  ]) {
    db.exec("UPDATE counter SET n = 0");
    attempts = 0;
    const own = new Database("counter.db", { timeout: 60_000 });
    const answer = await answerOf((response) => {
      own.exec("BEGIN");
      own.prepare("UPDATE counter SET n = ?").run(count(own) + 1);
      if (++attempts === 1) interfere(), assert.throws(pagefold.noteEffects, pagefold.isBusy);
      send(response, status, `try ${attempts}`);
      own.exec(last);
    }).finally(() => own.close());
    assert.deepEqual([answer, count()], expected);
  }
});

test("a handler is not run again once it has committed, answered or said so", async () => {
  const busy = Object.assign(new Error(), { code: "SQLITE_BUSY" });
  const insert = () => db.prepare("INSERT INTO log VALUES (1) RETURNING 1").get();
  const answer = (response) => (response.headersSent = true);
  for (const effect of [insert, db.transaction(insert), pagefold.retry(insert), () => insertBound(), answer, pagefold.noteEffects]) {
    attempts = 0;
    const handler = async (response) => {
      attempts++;
      await effect(response);
      throw busy;
    };
    await assert.rejects(pagefold.retry(handler)({}), busy);
    assert.equal(attempts, 1);
  }
});

test("what is left of a lost attempt saves nothing", async () => {
  const branches = [];
  const insertLater = async () => {
    await new Promise(setImmediate);
    db.prepare("INSERT INTO log VALUES (1)").run();
  };
  const handler = () => Promise.all([(async () => addOneAndLoseTwice())(), (branches[branches.length] = insertLater())]);
  await pagefold.retry(handler)();
  await Promise.allSettled(branches);
  assert.deepEqual([count(), rival.prepare("SELECT count(*) FROM log").pluck().get()], [21, 1]);
});

test("nor does a branch that waits for something shared, and the process lives though nobody waits for it", async () => {
  const inKnex = () => knex.transaction((transaction) => transaction("log").insert({ line: 1 }));
  const saySo = () => (pagefold.noteEffects(), interfere());
  const ways = [insertLine, db.transaction(insertLine), pagefold.retry(insertLine), inKnex, saySo];
  for (const save of ways) {
    db.exec("UPDATE counter SET n = 0; DELETE FROM log");
    attempts = 0;
    const [answer, ended] = [gate(), []];
    await pagefold.retry(() => {
      const end = gate();
      ended.push(end);
      answer.then(save).finally(end.open);
      addOneAndLoseTwice();
    })();
    answer.open();
    await Promise.all(ended);
    assert.deepEqual([count(), lines(), attempts], save === saySo ? [31, 0, 3] : [21, 1, 3]);
  }
});

test("nobody writes in a transaction that is left over, since it will be rolled back", async () => {
  const [answer, begun, end] = [gate(), gate(), gate()];
  const leftOver = async () => {
    await answer;
    db.exec("BEGIN");
    begun.open();
    await end;
    assert.throws(() => db.exec("COMMIT"), { code: "PAGEFOLD_ABANDONED" });
    db.exec("ROLLBACK");
  };
  let branch;
  await pagefold.retry(() => ((branch ??= leftOver()), addOneAndLoseTwice()))();
  answer.open();
  await begun;
  assert.throws(insertLine, pagefold.isBusy);
  end.open();
  await branch;
  assert.equal(db.inTransaction, false);
});

test("a request waits for another's transaction on its connection, and is not lost with it", async () => {
  const tried = gate();
  const first = pagefold.retry(() => byHand(async () => (addOneAndLoseTwice(), await tried)))();
  const second = pagefold.retry(() => (tried.open(), insertLine()))();
  await Promise.all([first, second]);
  assert.deepEqual([count(), lines()], [21, 1]);
});

const afterAnEffect = (work) => pagefold.retry(() => (pagefold.noteEffects(), work()))();
const HASTY = `new (require("better-sqlite3"))("counter.db", { timeout: 100 }).exec("UPDATE counter SET n = 0")`;
const runHasty = () => execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", HASTY], { stdio: "pipe" });
const inTimer = async (work) => work();

test("a write that can't wait is neither refused nor lost when it meets a request's transaction", async () => {
  for (const otherRequest of [afterAnEffect, inTimer]) {
    for (const isOvertaken of [false, true]) {
      db.exec("UPDATE counter SET n = 0; DELETE FROM log");
      const [shared, written] = [new Database("counter.db", { timeout: 60_000 }), gate()];
      const addOne = async () => {
        shared.prepare("UPDATE counter SET n = ?").run(count(shared) + 1);
        await written;
        shared.exec("INSERT INTO log VALUES ('the rest')");
      };
      const first = pagefold.retry(() => byHand(addOne, shared))().then(() => 1, (error) => (assert(pagefold.isBusy(error)), 0));
      if (isOvertaken) interfere();
      await otherRequest(() => shared.exec("INSERT INTO log VALUES (1)"));
      assert.throws(() => hasty.exec("UPDATE counter SET n = 0"), pagefold.isBusy);
      written.open();
      assert.deepEqual([await first, count(), lines()], isOvertaken ? [0, 10, 1] : [1, 1, 2]);
      shared.close();
    }
  }
});

const openTypeORM = (options) =>
  new (require("typeorm").DataSource)({ type: "better-sqlite3", database: "counter.db", ...options }).initialize();
const log = (it, line = 1) => it.query(`INSERT INTO log VALUES (${line})`);

test("TypeORM goes on saving after that", async () => {
  const source = await openTypeORM();
  const [read, written] = [gate(), gate()];
  const addOne = async (it) => {
    const [{ n }] = await it.query("SELECT n FROM counter");
    read.open();
    await written;
    await it.query("UPDATE counter SET n = ?", [n + 1]);
  };
  const first = pagefold.retry(() => source.transaction(addOne))();
  await read;
  interfere();
  await assert.rejects(source.transaction((it) => log(it).then(() => assert.fail("not valid"))), /not valid/);
  await source.transaction(log);
  written.open();
  await assert.rejects(first, pagefold.isBusy);
  await source.transaction(log);
  assert.deepEqual([count(), lines()], [10, 2]);
  await source.destroy();
});

test("it does so too if the transaction that gave way had a nested one", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [nested, joined, failed, ended] = [gate(), gate(), gate(), gate()];
  const inner = async (it) => (await it.query("UPDATE counter SET n = n + 1"), nested.open(), await joined, log(it));
  const first = pagefold.retry(() => source.transaction((it) => it.transaction(inner).finally(() => (failed.open(), ended))))();
  await nested;
  interfere();
  await source.transaction(async (it) => (await log(it), joined.open(), failed)).finally(ended.open);
  await assert.rejects(first, pagefold.isBusy);
  await source.transaction(log);
  assert.deepEqual([count(), lines()], [10, 2]);
  await source.destroy();
});

test("each attempt gets the request's body as it came", async () => {
  const request = { method: "POST", headers: {}, body: { password: "a", items: [{ cents: 1 }] }, params: { n: 1 } };
  await pagefold.retry(({ body, params }) => {
    body.hash = (body.hash ?? "") + body.password;
    delete body.password;
    body.items[0].cents *= 100;
    body.items.push("fee");
    request.params = { n: params.n + 1 };
    addOneAndLoseTwice();
  })(request);
  assert.deepEqual([request.body, request.params, attempts], [{ hash: "a", items: [{ cents: 100 }, "fee"] }, { n: 2 }, 3]);
});

test("an object that TypeORM has saved in a lost attempt does not keep the id that the winner gets", async () => {
  const { EntitySchema } = require("typeorm");
  const id = { type: Number, primary: true, generated: true };
  const items = { type: "one-to-many", target: "item", inverseSide: "sale", cascade: true };
  const sale = { type: "many-to-one", target: "sale", joinColumn: { name: "saleId" } };
  const entities = [
    new EntitySchema({ name: "sale", columns: { id, who: { type: String } }, relations: { items } }),
    new EntitySchema({ name: "item", columns: { id, saleId: { type: Number } }, relations: { sale } }),
  ];
  db.exec("CREATE TABLE sale(id INTEGER PRIMARY KEY, who); CREATE TABLE item(id INTEGER PRIMARY KEY, saleId)");
  const source = await openTypeORM({ entities, timeout: 60_000 });
  const loseOnce = async (method, body) => {
    attempts = 0;
    const work = async (it) => {
      await it.query("SELECT n FROM counter");
      await it[method]("sale", body);
      if (++attempts === 1) outside(() => rival.exec("INSERT INTO sale(who) VALUES ('rival'); UPDATE counter SET n = n + 1"));
    };
    await pagefold.retry(() => source.transaction(work), { timeout: 60_000 })();
    assert.equal(attempts, 2);
    return rival.prepare("SELECT who || (SELECT count(*) FROM item WHERE saleId = sale.id) FROM sale ORDER BY id").pluck().all();
  };
  const single = { who: "single" };
  assert.deepEqual(await loseOnce("save", { who: "me", items: [{}] }), ["rival0", "me1"]);
  assert.deepEqual(await loseOnce("insert", single), ["rival0", "me1", "rival0", "single0"]);
  assert.deepEqual(await loseOnce("remove", single), ["rival0", "me1", "rival0", "rival0"]);
  await source.destroy();
});

test("TypeORM's saves stay atomic after one has waited in vain for the lock", async () => {
  const columns = { id: { type: Number, primary: true }, word: { type: String, nullable: true } };
  const entities = [new (require("typeorm").EntitySchema)({ name: "note", columns })];
  db.exec("CREATE TABLE note(id INTEGER PRIMARY KEY, word NOT NULL)");
  const source = await openTypeORM({ entities, timeout: 100 });
  rival.exec("BEGIN EXCLUSIVE");
  await assert.rejects(source.manager.save("note", { id: 1, word: "late" }), pagefold.isBusy).finally(() => rival.exec("ROLLBACK"));
  await source.query("PRAGMA busy_timeout = 60000");
  await assert.rejects(source.manager.save("note", [{ id: 2, word: "half" }, { id: 3, word: null }], { chunk: 1 }), /NOT NULL/);
  assert.deepEqual(rival.prepare("SELECT * FROM note").all(), []);
  await source.destroy();
});

test("a request that is turned away from TypeORM's transaction does not roll that back", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, ended, response] = [gate(), gate(), {}];
  const first = pagefold.retry(() => source.transaction(async (it) => (await log(it), begun.open(), await ended, log(it))))();
  await begun;
  // As when its time runs out just then.
  source.subscribers.push({ beforeTransactionRollback: () => (response.headersSent = true) });
  await assert.rejects(pagefold.retry(() => source.transaction(log))(response), pagefold.isBusy);
  ended.open();
  await first;
  assert.equal(lines(), 2);
  await source.destroy();
});

const linesOf = () => rival.prepare("SELECT line FROM log ORDER BY 1").pluck().all();
const refuse = () => Promise.reject(new RangeError());

test("a request waits for a transaction that has the lock too, so it is not rolled back with that", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, tried] = [gate(), gate()];
  const first = afterAnEffect(() => source.transaction(async (it) => (await log(it), begun.open(), await tried, refuse())));
  await begun;
  const second = pagefold.retry(() => log(source, 2).finally(tried.open), { timeout: 60_000 })();
  await Promise.all([assert.rejects(first, RangeError), second]);
  assert.deepEqual(linesOf(), [2]);
  await source.destroy();
});

test("so does one whose time is up: it fails, and does not join", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, ended] = [gate(), gate()];
  const first = pagefold.retry(() => source.transaction(async (it) => (await log(it), begun.open(), await ended, refuse())))();
  await begun;
  const second = await pagefold.retry(() => source.transaction((it) => log(it, 2)), { timeout: 0 })().catch((error) => error);
  ended.open();
  await assert.rejects(first, RangeError);
  assert.deepEqual([pagefold.isBusy(second), linesOf()], [true, []]);
  await source.destroy();
});

// Has a request read while another's transaction has written, and waits for that read.
async function readBeside({ before, after, isOvertaken }) {
  const source = await openTypeORM({ timeout: 60_000 });
  const [written, read] = [gate(), gate()];
  const work = async (it) => (await log(it, ++attempts), written.open(), await read, after?.(it));
  const first = pagefold.retry(async () => (await before?.(), source.transaction(work)), { timeout: 60_000 })();
  await written;
  if (isOvertaken) interfere();
  const second = pagefold.retry(() => source.query("SELECT n FROM counter").then(() => "read", String).finally(read.open))();
  const [seen] = await Promise.all([second, first]).finally(() => source.destroy());
  assert.deepEqual([seen, linesOf()], ["read", [attempts]]);
}

test("a read is not refused for another's transaction", () => readBeside({}));

test("nor does it roll back one that could not be repeated", async () => {
  const service = require("node:net").createServer((it) => it.unref()).listen(0, "127.0.0.1");
  await once(service, "listening");
  let socket;
  const before = () => once((socket = require("node:net").connect(service.address().port, "127.0.0.1")), "connect");
  await readBeside({ before, isOvertaken: true }).finally(() => (socket.destroy(), service.close()));
  assert.equal(attempts, 1);
});

test("nor does it let one that has been overtaken go on to its effect", async () => {
  let charges = 0;
  await readBeside({ after: () => (pagefold.noteEffects(), charges++), isOvertaken: true });
  assert.equal(charges, 1);
});

test("nor leave one open whose busy COMMIT gets no ROLLBACK", async () => {
  const work = async () => {
    db.exec("BEGIN").prepare("UPDATE counter SET n = ?").run(count(db) + 1);
    await null;
    if (++attempts === 1) interfere(), outside(() => count(db));
    db.exec("COMMIT");
  };
  await pagefold.retry(work, { timeout: 60_000 })();
  assert.deepEqual([count(), attempts, db.inTransaction], [11, 2, false]);
});

// A write outside any request makes this one's transaction give way, and then it goes on with `rest`.
async function giveWay(rest) {
  const own = new Database("counter.db", { timeout: 60_000 });
  const work = async () => {
    own.exec("BEGIN").exec("INSERT INTO log VALUES (1)");
    await null;
    interfere(), outside(() => own.exec("INSERT INTO log VALUES (2)"));
    rest(own);
  };
  try {
    await assert.rejects(pagefold.retry(work)(), pagefold.isBusy);
    assert.deepEqual([own.inTransaction, linesOf()], [false, [2]]);
  } finally {
    own.close();
  }
}

test("a transaction that has given way ends at its busy COMMIT, with or without a ROLLBACK", async () => {
  await giveWay((own) => own.exec("COMMIT"));
  db.exec("DELETE FROM log");
  await giveWay((own) => {
    try {
      own.exec("COMMIT");
    } finally {
      own.exec("ROLLBACK");
    }
  });
});

test("a transaction that has given way does not keep its request from logging the error and rolling back", () =>
  giveWay((own) => {
    try {
      own.exec("INSERT INTO log VALUES (3)");
    } catch (error) {
      pagefold.noteEffects();
      own.exec("ROLLBACK");
      throw error;
    }
  }));

test("a transaction that has given way ends with its request, if that never rolls back", async () => {
  const insert = (own) => own.exec("INSERT INTO log VALUES (3)");
  for (const rest of [insert, count, (own) => own.transaction(insert)(own)]) {
    db.exec("DELETE FROM log");
    await giveWay(rest);
  }
});

// Runs `check` after a request has left open a transaction that we made fail. `late` runs code as what is left of that request.
async function afterFailure(fail, check) {
  db.exec("DELETE FROM log");
  const own = new Database("counter.db", { timeout: 60_000 });
  const insert = (line) => own.exec(`INSERT INTO log VALUES (${line})`);
  let late;
  const work = async () => {
    own.exec("BEGIN"), insert(1);
    late = require("node:async_hooks").AsyncResource.bind((it) => it());
    await null;
    interfere(), fail(own, insert);
  };
  try {
    await assert.rejects(pagefold.retry(work)(), pagefold.isBusy);
    await check({ own, insert, late });
  } finally {
    own.close();
  }
}

const FAILURES = [
  [(_, insert) => (outside(() => insert(2)), insert(3)), [2]],
  [(own, insert) => (outside(() => own.transaction(insert)(2)), own.exec("COMMIT")), [2]],
  [() => pagefold.noteEffects(), []],
];

test("so does one that is refused its effect, and later writes are saved", async () => {
  for (const [fail, expected] of FAILURES) {
    await afterFailure(fail, async ({ insert }) => {
      await pagefold.retry(insert)(4);
      rival.exec("INSERT INTO log VALUES (5)");
      assert.deepEqual(linesOf(), [...expected, 4, 5]);
    });
  }
});

test("what is left of such a request saves no part of its transaction", async () => {
  for (const [fail, expected] of FAILURES) {
    await afterFailure(fail, ({ own, insert, late }) => {
      for (const rest of [insert, own.transaction(insert), () => own.exec("COMMIT")]) assert.throws(() => late(() => rest(4)), pagefold.isBusy);
      late(() => (own.exec("ROLLBACK"), insert(5)));
      assert.deepEqual(linesOf(), [...expected, 5]);
    });
  }
});

test("its late ROLLBACK succeeds, and does not end another request's transaction", async () => {
  for (const [fail, expected] of FAILURES) {
    await afterFailure(fail, ({ own }) => own.exec("ROLLBACK"));
    for (const isOutside of [false, true]) {
      await afterFailure(fail, async ({ own, insert, late }) => {
        const rollBack = () => (isOutside ? outside : late)(() => own.exec("ROLLBACK"));
        await pagefold.retry(() => byHand(() => (insert(4), rollBack(), insert(5)), own))();
        assert.deepEqual(linesOf(), [...expected, 4, 5]);
      });
    }
  }
});

test("it is not ended in the middle of another's savepoint", () =>
  afterFailure(
    (own, insert) => (outside(() => (own.exec("SAVEPOINT other"), insert(2))), insert(3)),
    ({ own }) => {
      own.exec("ROLLBACK TO other").exec("RELEASE other").exec("ROLLBACK");
      assert.deepEqual(linesOf(), []);
    },
  ));

test("a write outside any request does not make a request's transaction join another's", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, tried] = [gate(), gate()];
  const inRequest = (work) => pagefold.retry(work, { timeout: 60_000 })();
  const second = inRequest(async () => (await begun, outside(() => setImmediate(tried.open)), source.transaction((it) => log(it, 2))));
  await log(source, 0);
  const first = inRequest(() => source.transaction(async (it) => (await log(it), begun.open(), await tried, refuse())));
  await Promise.all([assert.rejects(first, RangeError), second]);
  assert.deepEqual(linesOf(), [0, 2]);
  await source.destroy();
});

test("a repeat loads TypeORM's lazy relations again", async () => {
  const { EntitySchema } = require("typeorm");
  const id = { type: Number, primary: true };
  const entities = [
    new EntitySchema({ name: "stock", columns: { id, sold: { type: Number } } }),
    new EntitySchema({ name: "offer", columns: { id }, relations: { stock: { type: "many-to-one", target: "stock", lazy: true } } }),
  ];
  db.exec("CREATE TABLE stock AS SELECT 1 AS id, 0 AS sold; CREATE TABLE offer AS SELECT 1 AS id, 1 AS stockId");
  const source = await openTypeORM({ entities, timeout: 60_000 });
  const offer = await source.manager.findOneBy("offer", { id: 1 });
  const sell = async (it) => {
    const stock = await offer.stock;
    if (++attempts === 1) outside(() => rival.exec("UPDATE stock SET sold = sold + 10"));
    await it.update("stock", 1, { sold: ++stock.sold });
  };
  await pagefold.retry(() => source.transaction(sell), { timeout: 60_000 })();
  assert.equal(rival.prepare("SELECT sold FROM stock").pluck().get(), 11);
  await source.destroy();
});

test("one that was turned away, and has joined since, can roll its own part back", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, ended] = [gate(), gate()];
  const first = pagefold.retry(() => source.transaction(async (it) => (await log(it), begun.open(), ended)))();
  await begun;
  await pagefold.retry(async () => {
    await assert.rejects(log(source, 2), pagefold.isBusy);
    pagefold.noteEffects();
    await assert.rejects(source.transaction((it) => log(it, 3).then(refuse)), RangeError);
  })();
  ended.open();
  await first;
  assert.deepEqual(linesOf(), [1]);
  await source.destroy();
});

test("a transaction is not cut in two when another can't get the lock to join it", async () => {
  for (const run of [(work) => pagefold.retry(work, { timeout: 0 })(), inTimer]) {
    const source = await openTypeORM({ timeout: 100 });
    const [begun, refused] = [gate(), gate()];
    const first = run(() => source.transaction(async (it) => (await it.query("SELECT n FROM counter"), begun.open(), await refused, log(it))));
    await begun;
    interfere();
    rival.exec("BEGIN EXCLUSIVE");
    await assert.rejects(source.transaction(log), pagefold.isBusy).finally(() => rival.exec("ROLLBACK"));
    refused.open();
    await assert.rejects(first, pagefold.isBusy);
    assert.equal(lines(), 0);
    await source.destroy();
  }
});

test("nor is one that has joined, when the other has given way and begins a nested one", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, joined] = [gate(), gate()];
  const first = pagefold.retry(() => source.transaction(async (it) => (await log(it), begun.open(), await joined, it.transaction(log))))();
  await begun;
  interfere();
  await source.transaction(async (it) => (await log(it, 2), joined.open(), await assert.rejects(first, pagefold.isBusy), log(it, 3)));
  assert.deepEqual(linesOf(), [2, 3]);
  await source.destroy();
});

test("a request that is turned away does not end a transaction that has given way either", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const [begun, tried, response] = [gate(), gate(), {}];
  const first = pagefold.retry(() => source.transaction(async (it) => (await log(it), begun.open(), await tried, log(it))))();
  await begun;
  interfere();
  await log(source, 2);
  const second = pagefold.retry(() => source.transaction(log).finally(() => (response.headersSent = true)))(response);
  await assert.rejects(second, pagefold.isBusy);
  tried.open();
  await assert.rejects(first, pagefold.isBusy);
  assert.deepEqual(linesOf(), [2]);
  await source.destroy();
});

test("TypeORM keeps count of transactions that begin or end in one turn of the event loop", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const save = pagefold.retry(() => source.transaction(log), { timeout: 60_000 });
  for (let steps = 0; steps < 60; steps++) {
    const first = save();
    for (let step = 0; step < steps; step++) await null;
    await Promise.all([first, save()]);
  }
  assert.equal(lines(), 120);
  await Promise.all([1, 2, 3].map(() => source.transaction(log)));
  assert.equal(lines(), 123);
  await source.destroy();
});

test("and its subscribers can still save as a transaction ends", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  source.subscribers.push({ afterTransactionCommit: () => attempts++ || source.transaction((it) => log(it, 2)) });
  await source.transaction(log);
  assert.deepEqual(linesOf(), [1, 2]);
  await source.destroy();
});

test("requests that come while a subscriber waits or saves do not overlap, so one's failure undoes no other's write", async () => {
  const source = await openTypeORM({ timeout: 60_000 });
  const save = (line) => source.transaction((it) => log(it, line));
  const invalid = async (it) => {
    for (let line = 10; line < 20; line++) await log(it, line);
    throw new RangeError();
  };
  const requests = [() => save(1), () => assert.rejects(source.transaction(invalid), RangeError), () => save(2)];
  for (const subscriber of [() => new Promise(setImmediate), () => save(3)]) {
    attempts = 0;
    source.subscribers.splice(0, 1, { afterTransactionCommit: () => attempts++ || subscriber() });
    await Promise.all(requests.map((request) => new Promise((resolve) => setImmediate(() => resolve(request())))));
  }
  assert.deepEqual(linesOf(), [1, 1, 2, 2, 3]);
  await source.destroy();
});

test("TypeORM is left as it is on a database that is not Pagefold's", async () => {
  const source = await openTypeORM({ database: ":memory:" });
  const runner = source.createQueryRunner();
  await assert.rejects(Promise.all([runner.startTransaction(), runner.startTransaction()]), /within a transaction/);
  await source.destroy();
});

test("a busy commit under Knex does not fail whoever has the connection next, in retry or outside", async () => {
  const lose = async (it) => {
    const [{ n }] = await it("counter");
    await it("counter").update({ n: n + 1 });
    interfere();
  };
  const insert = () => knex.transaction((it) => it("log").insert({ line: 1 }));
  for (const next of [insert, pagefold.retry(insert)]) {
    await assert.rejects(knex.transaction(lose), pagefold.isBusy);
    await next();
  }
  await pagefold.retry(async () => (await assert.rejects(knex.transaction(lose), pagefold.isBusy), insert()))();
  assert.deepEqual([count(), lines()], [30, 3]);
});

test("with one writer too, a request waits for another's transaction and is not rolled back with it", () => {
  const program = `
    const { retry } = require("pagefold");
    const db = new (require("better-sqlite3"))("counter.db", { timeout: 60_000 });
    retry(async () => (db.exec("BEGIN"), await null, db.exec("ROLLBACK")))();
    retry(() => db.exec("INSERT INTO log VALUES (1)"), { timeout: 60_000 })()`;
  const { PAGEFOLD_WRITERS, ...env } = process.env;
  execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", program], { env });
  assert.equal(lines(), 1);
});

test("no write is lost with a transaction that began outside retry, since that takes the lock", async () => {
  for (const otherRequest of [(work) => pagefold.retry(work)(), afterAnEffect, inTimer]) {
    db.exec("UPDATE counter SET n = 0; DELETE FROM log");
    const written = gate();
    const job = byHand(() => (db.prepare("UPDATE counter SET n = ?").run(count(db) + 1), written));
    assert.throws(() => hasty.exec("UPDATE counter SET n = 10"), pagefold.isBusy);
    await otherRequest(insertLine);
    written.open();
    await job;
    assert.deepEqual([count(), lines()], [1, 1]);
  }
  db.exec("SAVEPOINT outermost");
  assert.throws(runHasty, /SQLITE_BUSY/);
  db.exec("RELEASE outermost");
});

test("such a transaction keeps nobody out while it only reads, and loses no update for that", async () => {
  await byHand(() => (count(db), interfere()));
  await assert.rejects(byHand(() => (count(db), interfere(), insertLine())), pagefold.isBusy);
  // The last write could be a timer's, and the transaction could still lose.
  await assert.rejects(byHand(() => (count(db), rival.exec("CREATE TABLE unrelated(a)"), insertLine())), pagefold.isBusy);
  const program = `new (require("better-sqlite3"))("counter.db", { timeout: 60000 }).exec("UPDATE counter SET n = n + 10")`;
  await byHand(() => (count(db), promisify(execFile)(process.execPath, ["--require", "pagefold/register", "--eval", program])));
  db.pragma("query_only = 1");
  await byHand(() => count(db)).finally(() => db.pragma("query_only = 0"));
  assert.deepEqual([count(), lines()], [30, 0]);
});

test("one that nobody can join takes no lock", async () => {
  attempts = 1;
  assert.throws(addOneAndLoseTwice.immediate, pagefold.isBusy);
  await knex.transaction(async (transaction) => {
    await pagefold.retry(() => transaction("log").insert({ line: 1 }))();
    interfere();
  });
  assert.deepEqual([count(), lines()], [20, 1]);
});

test("nor does one that is begun by hand where none has ever awaited, until one does", async () => {
  const patient = `new (require("better-sqlite3"))("counter.db", { timeout: 60000 }).exec("BEGIN EXCLUSIVE; ROLLBACK")`;
  const assertLocked = () => assert.throws(runHasty, /SQLITE_BUSY/);
  const assertFree = () => execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", patient]);
  for (const [check, awaits] of [[assertLocked, false], [assertFree, false], [assertFree, true], [assertLocked, false]]) {
    // The same calls lead here each time.
    await null;
    const stranger = awaits && Promise.resolve().then(() => (insertLine(), assertLocked()));
    db.exec("BEGIN");
    check();
    if (stranger) await stranger;
    db.exec("COMMIT");
  }
  assert.equal(lines(), 1);
});

test("nor does a whole one in a script", () => {
  const texts = [];
  const logged = new Database("counter.db", { timeout: 60_000, verbose: (sql) => texts.push(sql) });
  for (const line of [1, 2, 3]) logged.exec(`BEGIN; INSERT INTO log VALUES (${line}); COMMIT`);
  logged.close();
  assert.deepEqual([texts.filter((sql) => sql.includes("EXCLUSIVE")).length, lines()], [1, 3]);
});

test("a handler does not lock out its own second connection", async () => {
  for (const before of [() => outside(insertLine), insertLine]) {
    await pagefold.retry(() => (before(), db.transaction(() => (count(db), rival.exec("INSERT INTO log VALUES (1)")))()))();
  }
  assert.equal(lines(), 4);
});

test("requests' transactions take the lock on a connection where one has been joined", async () => {
  for (const otherRequest of [afterAnEffect, inTimer]) {
    db.exec("UPDATE counter SET n = 0; DELETE FROM log");
    const shared = new Database("counter.db", { timeout: 60_000 });
    const insert = () => shared.exec("INSERT INTO log VALUES (1)");
    const addOne = pagefold.retry(async (meanwhile) => {
      shared.exec("BEGIN");
      const n = count(shared);
      await meanwhile();
      shared.prepare("UPDATE counter SET n = ?").run(n + 1);
      shared.exec("COMMIT");
    });

    const [nested, joined] = [gate(), gate()];
    const first = addOne(() => nested);
    // That is how TypeORM begins a transaction inside another.
    await otherRequest(() => (shared.exec("SAVEPOINT inner"), shared.exec("RELEASE inner")));
    nested.open();
    await first;

    const second = addOne(() => joined);
    assert.throws(runHasty, /SQLITE_BUSY/);
    await otherRequest(insert);
    assert.throws(() => hasty.exec("UPDATE counter SET n = 0"), pagefold.isBusy);
    joined.open();
    await second;
    assert.deepEqual([count(), lines()], [2, 1]);

    // What has joined is rolled back with the rest, so a repeat would hide its loss.
    attempts = 0;
    const busy = Object.assign(new Error(), { code: "SQLITE_BUSY" });
    const failure = gate();
    const third = addOne(() => (attempts++, failure.then(() => (shared.exec("ROLLBACK"), Promise.reject(busy)))));
    await otherRequest(insert);
    failure.open();
    await assert.rejects(third, busy);
    assert.equal(attempts, 1);
    shared.close();
  }
});

test("a driver's ROLLBACK after a lost COMMIT succeeds, and ends nobody else's transaction", async () => {
  for (const otherRequest of ["SELECT * FROM log", "BEGIN"]) {
    attempts = 0;
    const handler = () => {
      db.exec("BEGIN");
      addOneAndLoseTwice();
      assert.throws(() => db.exec("COMMIT"), pagefold.isBusy);
      outside(() => db.exec(otherRequest));
      db.exec("ROLLBACK");
    };
    await pagefold.retry(handler)();
    assert.equal(db.inTransaction, otherRequest === "BEGIN");
  }
  db.exec("COMMIT");
});

test("a handler is not run again if a queue may have saved something for it", async () => {
  const handler = () => {
    try {
      addOneAndLoseTwice();
    } finally {
      outside(insertLine);
    }
  };
  await assert.rejects(pagefold.retry(handler)(), pagefold.isBusy);
  assert.deepEqual([lines(), attempts], [1, 1]);
});

test("nor is it then left half done", async () => {
  await pagefold.retry(() => {
    outside(insertLine);
    db.transaction(() => {
      assert.throws(() => outside(() => hasty.exec("UPDATE counter SET n = 10")), pagefold.isBusy);
      db.exec("UPDATE counter SET n = n + 1");
    })();
  })();
  assert.deepEqual([count(), lines()], [1, 1]);
});

test("nor is it left half done by a write outside a transaction, unless that may call a function with effects", async () => {
  for (const [deterministic, ...expected] of [
    [true, false, 11, 2],
    [false, true, 10, 1],
  ]) {
    db.exec("UPDATE counter SET n = 0; DELETE FROM log");
    attempts = 0;
    const own = new Database("counter.db", { timeout: 60_000 });
    own.function("one", { deterministic }, (_) => (++attempts === 1 && interfere(), 1));
    const pay = pagefold.retry(() => void (insertLine(), own.prepare("UPDATE counter SET n = n * one(n) + 1").run()));
    const wasBusy = await pay().then(() => false, pagefold.isBusy);
    own.close();
    assert.deepEqual([wasBusy, count(), attempts, lines()], [...expected, 1]);
  }
});

test("a handler whose first effect comes inside a transaction is not left half done", async () => {
  const ledger = new Database(":memory:").exec("CREATE TABLE payment(x)");
  const pay = () => ledger.exec("INSERT INTO payment VALUES (1)");
  const buy = db.transaction((effect) => {
    const n = count(db);
    effect();
    attempts++;
    assert.throws(() => outside(() => hasty.exec("UPDATE counter SET n = n + 10")), pagefold.isBusy);
    db.prepare("UPDATE counter SET n = ?").run(n + 1);
  });
  for (const effect of [pay, ledger.transaction(pay), pagefold.noteEffects]) await pagefold.retry(buy)(effect);
  assert.deepEqual([count(), attempts, ledger.prepare("SELECT count(*) FROM payment").pluck().get()], [3, 3, 2]);

  const catchesAll = pagefold.retry((effect) => (async () => buy(effect))().then(() => 200, () => 500));
  assert.deepEqual([await catchesAll(pagefold.noteEffects), count(), attempts], [200, 4, 4]);

  // It is too late for the lock once another writer has got ahead.
  const overtaken = () => (count(db) % 20 < 10 && interfere(), pagefold.noteEffects());
  await pagefold.retry(buy)(overtaken);
  assert.deepEqual([count(), attempts], [15, 5]);
  db.exec("UPDATE counter SET n = 0");
  assert.deepEqual([await catchesAll(overtaken), await catchesAll(overtaken), count(), attempts], [500, 200, 11, 6]);
});

test("a job that schedules its own next run can go on for ever", { timeout: 60_000 }, async () => {
  const end = gate();
  const poll = pagefold.retry(async () => {
    setImmediate(++attempts < 20_000 ? poll : end.open);
    // Each run is still under way when the next begins.
    await new Promise(setImmediate);
  });
  poll();
  await end;
});

test("a handler is not run again if what it has left running writes, or goes on", async () => {
  let timer;
  const insert = () => db.prepare("INSERT INTO log VALUES (1)").run();
  for (const leave of [() => setImmediate(insert), () => (timer = setInterval(() => {}, 1))]) {
    attempts = 0;
    await assert.rejects(pagefold.retry(() => (leave(), addOneAndLoseTwice()))(), pagefold.isBusy);
    assert.equal(attempts, 1);
  }
  clearInterval(timer);
  assert.equal(rival.prepare("SELECT count(*) FROM log").pluck().get(), 1);
});

test("a write inside another request's transaction is not repeated", async () => {
  db.exec("BEGIN");
  const handler = () => {
    attempts++;
    db.exec("INSERT INTO log VALUES (1)");
    throw Object.assign(new Error(), { code: "SQLITE_BUSY" });
  };
  await assert.rejects(pagefold.retry(handler)());
  db.exec("COMMIT");
  assert.equal(attempts, 1);
});

test("an error goes to Express, which would leave a promise unhandled", async () => {
  let passedOn;
  await pagefold.retry(() => assert.fail("a bug"))({}, { headersSent: false }, (error) => (passedOn = error));
  assert.equal(passedOn.message, "a bug");
});

test("another error is not retried, and a busy one only until the timeout", async () => {
  await assert.rejects(pagefold.retry(() => (attempts++, db.exec("SELECT * FROM missing")))(), /no such table/);
  await assert.rejects(pagefold.retry(addOneAndLoseTwice, { timeout: 0 })(), pagefold.isBusy);
  assert.equal(attempts, 2);
});

test("nor is a busy error of another driver, whose commits are not seen", async () => {
  const original = Object.assign(new Error("database is locked"), { code: "SQLITE_BUSY", errno: 5 });
  const likeSequelize = () => attempts++ || Promise.reject(Object.assign(new Error(), { original }));
  await assert.rejects(pagefold.retry(likeSequelize)(), pagefold.isBusy);
});

test("load throws if its settings can't take effect, so that no file is written locally", async () => {
  const inWorker = (files) => {
    const program = `
      require("pagefold").load({ files: "${files}" });
      new (require("better-sqlite3"))("counter.db").exec("UPDATE counter SET n = n + 1")`;
    return once(new Worker(program, { eval: true }), "exit");
  };
  assert.throws(() => pagefold.load({ files: "other.db=other" }), /loaded already/);
  await assert.rejects(inWorker("other.db=other"), /main thread/);
  pagefold.load();
  await inWorker("counter.db=counter");
  assert.equal(count(), 1);
});

test("so it does if process.env is a copy, unless the process has those settings", () => {
  const run = (env, copy = "{ ...process.env }") => {
    const program = `
      process.env = ${copy};
      require("pagefold").load({ files: "counter.db=counter" });
      new (require("better-sqlite3"))("counter.db", { timeout: 60000 }).exec("UPDATE counter SET n = n + 1")`;
    execFileSync(process.execPath, ["--eval", program], { env: { ...process.env, ...env }, stdio: "pipe" });
  };
  assert.throws(() => run({ PAGEFOLD_FILES: "" }), /is a copy/);
  run({});
  assert.equal(count(), 1);
  const asInJest = "new Proxy({ ...process.env }, { set: (it, key, value) => Reflect.set(it, key, String(value)) })";
  assert.throws(() => run({ PAGEFOLD_FILES: "" }, asInJest), /is a copy/);
  run({}, asInJest);
  assert.equal(count(), 2);
});

test("a program that is not changed at all comes in through --require, and its writers take turns", () => {
  const program = `
    const [one, other] = [0, 1].map(() => new (require("better-sqlite3"))("counter.db", ));
    one.exec("BEGIN IMMEDIATE; UPDATE counter SET n = 7");
    other.pragma("busy_timeout = 100");
    require("assert").throws(() => other.exec("BEGIN IMMEDIATE"), /locked/);
    one.exec("COMMIT")`;
  const { PAGEFOLD_WRITERS, ...env } = process.env;
  execFileSync(process.execPath, ["--require", "pagefold/register", "--eval", program], { env });
  assert.equal(count(), 7);
});
