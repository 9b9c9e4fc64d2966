// One process of the application, on better-sqlite3: `shop.js REQUESTS`. drivers.py says how it is spoken to.

const { once } = require("node:events");
const Database = require("better-sqlite3");
const pagefold = require("pagefold");

/** @typedef {{ kind: string, resource: number, customer: number, day: number, nights: number, note: string }} Request */

pagefold.load({ files: "node.db=node", writers: "many" });
const db = new Database("node.db");
const statements = Object.fromEntries(Object.entries(require("./statements.json")).map(([name, sql]) => [name, db.prepare(sql)]));
const now = () => (performance.timeOrigin + performance.now()) / 1000;

/** @type {(name: string, ...values: unknown[]) => any[]} */
const rows = (name, ...values) => statements[name].all(values);
/** @type {(name: string, ...values: unknown[]) => unknown} */
const run = (name, ...values) => statements[name].run(values);

/**
 * Returns how many bookings it has added.
 * @param {Request} request
 */
function work({ kind, resource, customer, day, nights, note }) {
  const stay = [resource, day, day + nights - 1];
  if (kind === "search" || kind === "book") {
    const [{ price_cents }] = rows("price", resource);
    rows("slots", ...stay);
    if (kind === "search") return 0;
    run("occupy", 1, ...stay);
    run("book", customer, resource, day, nights, price_cents * nights, Date.now() * 1000, note);
    return 1;
  } else if (kind === "history") {
    rows("customer", customer);
    rows("bookings", customer);
  } else if (kind === "pay") {
    for (const { id, total_cents } of rows("unpaid", customer)) {
      run("pay", id, total_cents, Date.now() * 1000);
      run("paid", total_cents, id);
    }
  } else if (kind === "edit") {
    run("edit", note, customer);
  } else {
    for (const booking of rows("confirmed", customer)) {
      run("occupy", -1, booking.resource_id, booking.day, booking.day + booking.nights - 1);
      run("cancel", booking.id);
      run("refund", booking.id);
      return -1;
    }
  }
  return 0;
}

const plainly = db.transaction(work);
/** @type {(request: Request) => number | Promise<number>} A package that has no `transaction` repeats with `retry`. */
const write = Object.hasOwn(pagefold, "transaction") ? (it) => pagefold.transaction(db, () => work(it), { repeatable: true }) : pagefold.retry(plainly.immediate);

async function main() {
  /** @type {Request[]} */
  const requests = require(process.argv[2]);
  console.log("ready");
  let [balance, count, cpu, latencies] = [0, 0, process.cpuUsage(), [0]];
  for (const end of JSON.parse(String(await once(process.stdin, "data")))) {
    [latencies, cpu] = [[], process.cpuUsage()];
    for (let began; (began = now()) < end; latencies.push(now() - began)) {
      const request = requests[count++ % requests.length];
      balance += ["search", "history"].includes(request.kind) ? plainly(request) : await write(request);
    }
  }
  const { user, system } = process.cpuUsage(cpu);
  console.log(JSON.stringify({ cpu: (user + system) / 1e6, balance, latencies }));
}

main();
