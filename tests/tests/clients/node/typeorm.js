// Each of TypeORM's callers has a runner of its own, and programs that were written for the shared one still work.

const assert = require("node:assert/strict");
const { AsyncResource } = require("node:async_hooks");
const { test } = require("node:test");
const { setImmediate: nextTurn, setTimeout: sleep } = require("node:timers/promises");
const pagefold = require("pagefold");
const { DataSource, QueryFailedError } = require("typeorm");
const { column, db, gate, log, openTypeORM } = require("./shop");

const outside = AsyncResource.bind((work) => work());
const add = (on, line) => on.query("INSERT INTO log VALUES (?)", [line]);
const lines = () => column("SELECT * FROM log");
const isDone = (promise) => promise.then(() => true, () => false);

async function byRunner(source, work) {
  const runner = source.createQueryRunner();
  await runner.startTransaction();
  try {
    await work(runner.manager);
    await runner.commitTransaction();
  } catch (error) {
    await runner.rollbackTransaction();
    throw error;
  } finally {
    await runner.release();
  }
}

async function byStatements(source, work) {
  const runner = source.createQueryRunner();
  await runner.query("BEGIN");
  try {
    await work(runner.manager);
    await runner.query("COMMIT");
  } catch (error) {
    await runner.query("ROLLBACK");
    throw error;
  } finally {
    await runner.release();
  }
}

// Its loop runs in the context of whoever finds it idle.
function makeQueue() {
  const jobs = [];
  const loop = async () => {
    for (; jobs.length > 0; jobs.shift()) await nextTurn().then(jobs[0]);
  };
  return (job) => new Promise((resolve, reject) => jobs.push(() => job().then(resolve, reject)) === 1 && loop());
}

const WAYS = { "a function": (source, work) => source.transaction(work), "a runner": byRunner };
for (const [way, transact] of Object.entries(WAYS)) {
  test(`once joining is declared, what the code of ${way} writes through the data source is part of its transaction`, async () => {
    const source = await openTypeORM({ joins: true });
    const work = (name) => async () => (await add(source, name), await source.getRepository("sales").save({ buyer: name }), assert.ok(name));
    await Promise.all(["ann", "", "bob"].map((name) => isDone(transact(source, work(name)))));
    assert.deepEqual([lines(), column("SELECT buyer FROM sales")], [["ann", "bob"], ["ann", "bob"]]);
  });

  test(`anybody else's write waits for ${way}, and is not undone with it`, async () => {
    const source = await openTypeORM();
    let others;
    await isDone(transact(source, async (it) => {
      await it.save("sales", { id: 1, buyer: "ann" });
      // This would find the unsaved row, and have nothing to do.
      others = outside(() => Promise.all([add(source, 1), source.manager.save("sales", { id: 1, buyer: "ann" })]));
      await nextTurn();
      assert.fail("declined");
    }));
    await others;
    assert.deepEqual([lines(), column("SELECT buyer FROM sales")], [[1], ["ann"]]);
  });

  test(`once an error has ended the transaction of ${way}, its code saves nothing by any way`, async () => {
    const source = await openTypeORM();
    await assert.rejects(transact(source, async (it) => {
      await add(it, 1);
      await assert.rejects(it.query("INSERT OR ROLLBACK INTO stock VALUES (1, 0)"));
      for (const on of [it, source]) await assert.rejects(add(on, 2), pagefold.isBusy);
      assert.throws(() => log(3, source.driver.databaseConnection), pagefold.isBusy);
    }), (error) => pagefold.isBusy(error));
    await add(source, 4);
    assert.deepEqual(lines(), [4]);
  });

  test(`a job that ${way} has started goes on by itself after the rollback, but not through its manager`, async () => {
    const [source, ended] = [await openTypeORM(), gate()];
    let job;
    await isDone(transact(source, async (it) => {
      job = ended.then(() => Promise.all([add(it, 1), it.save("sales", { buyer: "ann" }), add(source, 2)].map(isDone)));
      assert.fail("declined");
    }));
    ended.open();
    assert.deepEqual([await job, lines(), column("SELECT * FROM sales")], [[false, false, true], [2], []]);
  });

  test(`the manager of a transaction that is nested in ${way} stands for it in a queue's job too`, async () => {
    const source = await openTypeORM({ joins: true });
    await transact(source, async (outer) => {
      for (const on of [outer, source]) {
        let failed;
        await isDone(on.transaction((it) => ((failed = it), assert.fail("declined"))));
        await assert.rejects(outside(() => add(failed, "failed")), pagefold.isBusy);
        await on.transaction((it) => outside(() => it.getRepository("sales").save({ buyer: "ann" })));
      }
    });
    assert.deepEqual([lines(), column("SELECT buyer FROM sales")], [[], ["ann", "ann"]]);
  });

  test(`that manager saves nothing once ${way} has failed, though its own level was released`, async () => {
    const [source, ended] = [await openTypeORM({ joins: true }), gate()];
    let job;
    await isDone(transact(source, async () => {
      await source.transaction(async (it) => void (job = ended.then(() => add(it, 1))));
      assert.fail("declined");
    }));
    ended.open();
    assert.deepEqual([await isDone(job), lines()], [false, []]);
  });

  test(`a subscriber may write through the data source in each step of ${way}`, async () => {
    const source = await openTypeORM({ joins: true });
    const events = ["afterTransactionStart", "beforeTransactionCommit", "afterTransactionCommit", "beforeTransactionRollback", "afterTransactionRollback"];
    source.subscribers.push(Object.fromEntries(events.map((it) => [it, () => add(source, it)])));
    await transact(source, async () => {});
    await assert.rejects(transact(source, async () => assert.fail("declined")), /declined/);
    assert.deepEqual(lines(), [...events.slice(0, 3), events[4]]);
  });

  test(`subscribers hear of the rollback after a failed commit of ${way}`, async () => {
    const [source, heard] = [await openTypeORM(), []];
    source.subscribers.push({ afterTransactionRollback: () => void heard.push(1) });
    await assert.rejects(transact(source, (it) => isDone(it.query("INSERT OR ROLLBACK INTO stock VALUES (1, 0)"))), pagefold.isBusy);
    assert.deepEqual(heard, [1]);
  });

  test(`a row is saved exactly if it and all round it were confirmed, when the outermost is ${way}`, () => sweep(transact, false));
}

for (const [way, transact] of Object.entries({ ...WAYS, "a runner's own BEGIN": byStatements })) {
  for (const [where, wrap] of Object.entries({ "by itself": (work) => work, "under retry": pagefold.retry })) {
    test(`the jobs that ${way} starts ${where}, and another request's in its queue, are not undone with it`, async () => {
      const [source, queue, jobs] = [await openTypeORM(), makeQueue(), []];
      await assert.rejects(wrap(transact)(source, async (it) => {
        await add(it, "own"), await it.save("sales", { buyer: "own" });
        jobs.push(add(source, "job"), source.manager.save("sales", { buyer: "job" }), source.transaction((its) => add(its, "transaction")));
        jobs.push(queue(async () => {}), outside(() => queue(() => add(source, "queued"))), outside(() => add(source, "other")));
        await sleep(30);
        assert.fail("declined");
      }), /declined/);
      await Promise.all(jobs);
      assert.deepEqual([lines().sort(), column("SELECT buyer FROM sales")], [["job", "other", "queued", "transaction"], ["job"]]);
    });
  }

  test(`no confirmed write of a job or a queue is lost, when the outermost is ${way}`, () => sweep(transact, true));
}

async function sweep(transact, hasJobs) {
  const [source, queue] = [await openTypeORM(), makeQueue()];
  let [seed, id, saved] = [1, 0, 0];
  const draw = (most) => (seed = (seed * 48271) % 2147483647) % most;
  for (let round = 0; round < 150; round++) {
    const [writes, all] = [[], []];
    const keep = (promise) => (all.push(promise.catch(() => {})), promise);
    const confirm = (write) => Object.assign(write, { ok: true, isLate: write.around[0]?.hasFailed });
    const startJob = () => {
      const [how, write] = [draw(3), { id: ++id, around: [] }];
      const job = () => (how ? source.manager[how > 1 ? "save" : "insert"]("sales", { id: write.id, buyer: "" }) : transact(source, (it) => it.insert("sales", { id: write.id, buyer: "" })));
      writes.push(write), keep((draw(2) ? queue(job) : job()).then(() => (write.ok = true)));
    };
    const item = async (manager, around) => {
      for (let steps = 1 + draw(3); steps > 0; steps--) {
        if (hasJobs && draw(4) === 0) startJob();
        const [kind, write] = [draw(41), { id: ++id, around }];
        if (kind < 20) writes.push(write), await keep(manager[kind < 12 ? "save" : "insert"]("sales", { id, buyer: "" }).then(() => confirm(write)));
        else if (kind < 24) await manager.find("sales", { take: 1 });
        else if (kind < 28) await nextTurn();
        else if (kind < 32) assert.equal(around.length, 0);
        else if (kind === 40) await isDone(manager.query("INSERT OR ROLLBACK INTO stock VALUES (1, 0)"));
        else if (around.length < 3) await nest((work) => manager.transaction(work), around).catch((error) => draw(2) || Promise.reject(error));
      }
    };
    const nest = (begin, around) => {
      const own = {};
      const items = (its) => Promise.all(Array.from({ length: 1 + draw(3) }, () => keep(item(its, [...around, own]))));
      const noteFailure = (error) => ((own.hasFailed = true), Promise.reject(error));
      return keep(begin((its) => items(its).catch(noteFailure)).then(() => (own.ok = true)));
    };
    for (let left = 2; left > 0; left--) nest((work) => transact(source, work), []);
    keep(item(source.manager, []));
    while (all.length > 0) await all.shift();
    const due = writes.filter((it) => it.ok && it.around.every((level) => level.ok)).map((it) => it.id);
    // A runner is free after its own ROLLBACK, as on PostgreSQL, so a late item is saved by itself.
    const isLate = (it) => transact === byStatements && writes.some((write) => write.id === it && write.isLate);
    assert.deepEqual(column("SELECT id FROM sales ORDER BY id").filter((it) => !isLate(it)), due);
    saved += due.length;
    db.exec("DELETE FROM sales");
  }
  assert.ok(saved > 200, `only ${saved} rows were saved`);
}

test("a transaction that awaits a write through the data source is told what to change, and nothing is saved", async () => {
  const source = await openTypeORM();
  const isClear = (error) => pagefold.isBusy(error) && /own manager.*joinTransactions/.test(error.message);
  await assert.rejects(source.transaction(async (it) => (await add(it, 1), add(source, 2))), isClear);
  assert.deepEqual(lines(), []);
  assert.throws(() => pagefold.joinTransactions(source.manager), TypeError);
});

test("a BEGIN on the data source is refused, unless a function under retry owns it", async () => {
  const source = await openTypeORM();
  for (const sql of ["BEGIN", "begin immediate", "SAVEPOINT mine"]) await assert.rejects(source.query(sql), /createQueryRunner/);
  await add(source, "alone");
  assert.deepEqual(lines(), ["alone"]);
  for (const end of ["COMMIT", "ROLLBACK"]) {
    let other;
    await pagefold.retry(async () => {
      await source.query("BEGIN"), await add(source, end), await source.manager.save("sales", { buyer: end });
      (other = outside(() => add(source, "other"))), await nextTurn();
      await source.query(end), await other, await add(source, "after");
    })();
  }
  assert.deepEqual([lines(), column("SELECT buyer FROM sales")], [["alone", "COMMIT", "other", "after", "other", "after"], ["COMMIT"]]);
});

test("once an error has ended a runner's own BEGIN, it saves nothing until its ROLLBACK or its next BEGIN", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  for (const steps of [["ROLLBACK"], ["BEGIN", "COMMIT"]]) {
    await runner.query("BEGIN"), await add(runner, "lost"), await isDone(runner.query("INSERT OR ROLLBACK INTO stock VALUES (1, 0)"));
    for (const step of [() => add(runner, "late"), () => runner.query("COMMIT")]) await assert.rejects(step(), pagefold.isBusy);
    for (const sql of steps) await runner.query(sql);
    await add(runner, steps[0]);
  }
  assert.deepEqual(lines(), ["ROLLBACK", "BEGIN"]);
});

test("statements that are sent behind a runner's own BEGIN, before it has answered, run in their order", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  await add(runner, "prepared");
  for (const end of ["ROLLBACK", "COMMIT"]) await Promise.all([runner.query("BEGIN"), add(runner, end), runner.query(end), add(runner, "after"), runner.release()]);
  assert.deepEqual(lines(), ["prepared", "after", "COMMIT", "after"]);
});

test("what was sent behind a runner's own BEGIN is not saved if that fails", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  assert.deepEqual(await Promise.all([runner.query("BEGIN NONSENSE"), add(runner, 1), add(runner, 2)].map(isDone)), [false, false, false]);
  await add(runner, "later");
  assert.deepEqual(lines(), ["later"]);
});

test("a transaction that a released runner has left open may still be committed, and does not keep others out for good", async () => {
  const source = await openTypeORM();
  const runner = source.createQueryRunner();
  await runner.startTransaction(), await add(runner, "saved"), await runner.release(), await runner.commitTransaction();
  await runner.startTransaction(), await add(runner, "left"), await runner.release();
  await add(source, "later");
  for (const step of [() => add(runner, "late"), () => runner.manager.save("sales", { buyer: "late" }), () => runner.commitTransaction()]) {
    await assert.rejects(step(), pagefold.isBusy);
  }
  assert.deepEqual([lines(), column("SELECT buyer FROM sales")], [["saved", "later"], []]);
});

test("nor does one that a function under retry has left open", async () => {
  const source = await openTypeORM();
  const leave = pagefold.retry(async (line) => (await source.query("BEGIN"), await add(source, line), AsyncResource.bind((sql) => source.query(sql))));
  await (await leave("saved"))("COMMIT");
  const send = await leave("left");
  await add(source, "later");
  for (const sql of ["INSERT INTO log VALUES ('late')", "COMMIT"]) await assert.rejects(send(sql), pagefold.isBusy);
  assert.deepEqual(lines(), ["saved", "later"]);
});

test("a job's transaction is saved whole or not at all, if the function under retry that has started it ends with a busy error", async () => {
  const [source, begun, failed] = [await openTypeORM(), gate(), gate()];
  let job;
  const start = () => isDone(source.transaction(async (it) => (await add(it, 1), begun.open(), await failed, add(it, 2))));
  const request = pagefold.retry(async () => ((job = start()), await begun, Promise.reject(Object.assign(new Error("busy"), { code: "SQLITE_BUSY" }))));
  await assert.rejects(request(), pagefold.isBusy);
  failed.open();
  assert.deepEqual((await job) ? [1, 2] : [], lines());
});

test("a subscriber's own manager is its transaction's, also for a nested one's write in a queue", async () => {
  const source = await openTypeORM();
  source.subscribers.push({ afterInsert: ({ manager, entity }) => add(manager, entity.buyer) });
  const sell = (on, buyer) => isDone(on.transaction(async (it) => (await outside(() => it.save("sales", { buyer })), assert.ok(buyer))));
  await source.manager.save("sales", { buyer: "ann" });
  await source.transaction(async (it) => (await sell(it, ""), sell(it, "bob")));
  assert.deepEqual(lines(), ["ann", "bob"]);
});

test("a runner writes by itself after its rollback, released or not", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  await runner.startTransaction(), await add(runner, 0), await runner.rollbackTransaction(), await add(runner, 1);
  await runner.startTransaction(), await runner.rollbackTransaction().catch(assert.fail), await runner.release(), await add(runner, 2);
  assert.deepEqual([lines(), runner.isTransactionActive], [[1, 2], false]);
});

test("the late items of a transaction that a helper has begun are refused too", async () => {
  const [runner, ended] = [(await openTypeORM()).createQueryRunner(), gate()];
  const begin = async () => void (await runner.connect(), await runner.startTransaction());
  await begin();
  const late = isDone(ended.then(() => add(runner, "late")));
  await runner.rollbackTransaction(), await add(runner, "failure");
  ended.open();
  assert.equal(await late, false);
  await begin(), await add(runner, "next"), await runner.commitTransaction(), await outside(() => add(runner, "alone"));
  assert.deepEqual(lines(), ["failure", "next", "alone"]);
});

test("so is a queue's job once the runner is released, but until then the caller of a whole transaction may use its runner", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  await (async () => (await runner.startTransaction(), await runner.rollbackTransaction()))();
  await add(runner, "failure"), await runner.release();
  await assert.rejects(outside(() => add(runner, "late")), pagefold.isBusy);
  assert.deepEqual(lines(), ["failure"]);
});

test("a write whose parameters are no array holds up no other", async () => {
  const source = await openTypeORM();
  for (const values of [null, { line: 0 }]) await assert.rejects(source.query("INSERT INTO log VALUES (:line)", values), (it) => !pagefold.isBusy(it));
  await add(source, 1);
  assert.deepEqual(lines(), [1]);
});

test("once joining is declared, a job's write is undone with the transaction that has started it, as on a local file", async () => {
  const local = await new DataSource({ type: "better-sqlite3", database: ":memory:" }).initialize();
  await local.query("CREATE TABLE log(line)");
  for (const source of [local, await openTypeORM({ joins: true })]) {
    const written = gate();
    await assert.rejects(source.transaction(async () => (add(source, 1).then(written.open), await written, assert.fail("declined"))), /declined/);
    assert.deepEqual(await source.query("SELECT * FROM log"), []);
  }
});

test("one that is never rolled back after a failed commit begins again", async () => {
  const runner = (await openTypeORM()).createQueryRunner();
  await runner.startTransaction(), await isDone(runner.query("INSERT OR ROLLBACK INTO stock VALUES (1, 0)"));
  await assert.rejects(runner.commitTransaction(), pagefold.isBusy);
  await runner.startTransaction(), await add(runner, 1), await runner.commitTransaction();
  assert.deepEqual(lines(), [1]);
});

test("a transaction may step out of itself, as a migration does, and once joining is declared the data source may send BEGIN", async () => {
  const source = await openTypeORM();
  await source.transaction(async (it) => {
    for (const sql of ["COMMIT", "VACUUM", "BEGIN TRANSACTION", "INSERT INTO log VALUES (1)"]) await it.query(sql);
  });
  pagefold.joinTransactions(source);
  for (const end of ["COMMIT", "ROLLBACK"]) await source.query("BEGIN"), await add(source, end), await source.query(end);
  assert.deepEqual(lines(), [1, "COMMIT"]);
});

test("a migration outside a transaction may send BEGIN by its runner", async () => {
  const source = await openTypeORM();
  const up = async (it) => (await it.query("BEGIN"), await add(it, 1), await it.manager.transaction((its) => add(its, 2)), it.query("COMMIT"));
  source.migrations.push({ name: "own1700000000000", up, down() {} });
  await source.runMigrations({ transaction: "none" }), await source.undoLastMigration();
  assert.deepEqual(lines(), [1, 2]);
});

test("migrations run and revert", async () => {
  const source = await openTypeORM();
  source.migrations.push({ name: "first1700000000000", up: (it) => add(it, 1), down: (it) => it.query("DELETE FROM log") });
  await source.runMigrations();
  assert.deepEqual(lines(), [1]);
  await source.undoLastMigration();
  assert.deepEqual(lines(), []);
});

test("subscribers hear of each statement, by one runner, and a failed commit has TypeORM's error", async () => {
  const [source, heard, runners] = [await openTypeORM({ joins: true }), [], new Set()];
  await source.query("CREATE TABLE child(id REFERENCES stock DEFERRABLE INITIALLY DEFERRED)");
  source.subscribers.push({ beforeQuery: ({ query, queryRunner }) => void (heard.push(query.split(" ")[0]), runners.add(queryRunner)) });
  const orphan = async (it) => (runners.add(it.queryRunner), source.query("INSERT INTO child VALUES (7)"));
  await assert.rejects(source.transaction(() => source.transaction(orphan)), QueryFailedError);
  assert.deepEqual([heard, runners.size, db.inTransaction], [["BEGIN", "SAVEPOINT", "INSERT", "RELEASE", "COMMIT", "ROLLBACK"], 1, false]);
});
